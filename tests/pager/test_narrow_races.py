"""Races whose moment a preloaded library widens. See programs/scenes/narrow_races.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, preloading

LIMIT_MIB = 32


def play(contain, scene, *wrapper):
    outcome = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB, wrapper=wrapper).finish()
    assert outcome.status == 0
    assert outcome.report["lost_pages"] == 0


def test_huge_pages_that_were_registered_by_accident_can_be_touched(contain):
    play(contain, "huge_pages_are_mapped_into_a_hole_of_new_memory", *preloading("slow_reading"))


def test_a_failed_unmapping_keeps_a_page_that_has_no_marker_yet(contain):
    play(contain, "unmapping_fails_on_a_seal_just_as_a_page_leaves", *preloading("slow_marking"))


def test_a_move_with_one_event_cannot_overtake_the_move_that_made_room_for_it(contain):
    play(contain, "move_that_keeps_its_source_lands_where_cold_pages_have_just_left",
         *preloading("slow_reading"), "SLOW_AFTER_MOVES=1")


@pytest.mark.alone
def test_a_locked_window_on_cold_shared_pages_is_widened_promptly(contain):
    play(contain, "locked_window_on_shared_memory_is_widened_promptly")
