"""What is left of bugs 28, 78 and 98. Each scene may fail in its own way, and in no other."""

import re
import signal

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, preloading

LIMIT_MIB = 48
MMAP = 9


def play(contain, program, scene, *settings, wrapper=()):
    return contain(LIMIT_MIB * MIB, "env", *settings, PROGRAMS / program, scene, LIMIT_MIB,
                   wrapper=wrapper).finish()


def expect_pass_but_for(outcome, failure, reason):
    failures = re.findall(r"FAILED in process \d+ at (.*)", outcome.log)
    if failures and re.search(failure, failures[0]):
        pytest.xfail(reason)
    assert outcome.status == 0 and outcome.report["lost_pages"] == 0


def has_lost_moved_pages(outcome):
    return outcome.status == -signal.SIGBUS and "a process was killed while it moved them" in outcome.log


@pytest.fixture
def kill_a_sharer(contain, tmp_path):
    stalled = (*preloading("slow_reading"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    return lambda change, *settings: play(contain, "hazards", f"sharer_is_killed_in_a_{change}",
                                          *settings, wrapper=stalled)


@pytest.mark.parametrize("change, settings", [
    ("move_onto_cold_pages", []), ("move_whose_old_place_is_then_unmapped", ["KILL_AT_ONCE=1"]),
    ("move_and_another_in_a_second", [])])
def test_no_plain_sharer_is_killed_in_a_move(kill_a_sharer, change, settings):
    outcome = kill_a_sharer(change, "PLAIN_SHARER=1", *settings)
    assert outcome.status == 0 and outcome.report["lost_pages"] == 0


def test_one_that_passes_for_a_leak_checker_may_be_killed_in_a_move_onto_cold_pages(kill_a_sharer):
    outcome = kill_a_sharer("move_onto_cold_pages")
    reason = "bug 98: a marker does not say whose it is"
    if has_lost_moved_pages(outcome):  # The two blocks were not wholly cold.
        pytest.xfail(reason)
    expect_pass_but_for(outcome, "killed_sharers.*starts like write", reason)


def test_it_may_though_it_comes_and_goes_between_two_scans(kill_a_sharer):
    expect_pass_but_for(kill_a_sharer("move_whose_old_place_is_then_unmapped", "KILL_AT_ONCE=1"),
                        "killed_sharers.*starts like zeros",
                        "bug 98: nothing tells of a process that shares the memory")


def test_two_may_be_killed_in_moves(kill_a_sharer):
    outcome = kill_a_sharer("move_and_another_in_a_second")
    if has_lost_moved_pages(outcome):
        pytest.xfail("bug 98: nothing tells which pages went where")
    assert outcome.status == 0


def test_a_block_can_be_moved_after_its_head_was_unmapped_and_mapped_again(contain):
    outcome = play(contain, "scenes", "block_is_moved_after_its_head_was_unmapped_and_mapped_again")
    expect_pass_but_for(outcome, r"mremap\(.*Bad address",
                        "bug 78: a new mapping does not merge with a registered one")


def test_so_it_can_after_a_replacement_whose_call_was_not_seen(contain):
    outcome = play(contain, "hazards", "block_is_moved_after_its_head_was_mapped_again_and_written_at_once",
                   "ONE_TRY=1", wrapper=(*preloading("slow_reading"), f"HIDDEN_CALL={MMAP}"))
    expect_pass_but_for(outcome, "mremap failed every time",
                        "bug 78: it is written to before it is registered")


@pytest.mark.parametrize("reader", ["REOPEN", "OUTSIDE"])
def test_pagemap_shows_cold_pages_to_a_reader_that_the_pager_has_not_seen(contain, reader):
    outcome = play(contain, "hazards", "pagemap_shows_cold_pages", f"{reader}=1",
                   wrapper=preloading("slow_marking"))
    expect_pass_but_for(outcome, "is neither present nor swapped",
                        "bug 28: a page looks empty between its eviction and its marker")
