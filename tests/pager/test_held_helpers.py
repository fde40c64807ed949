"""A debugger holds only the helper. See programs/scenes/held_helpers.cc."""

import subprocess

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32
BESIDE_FUSE = PROGRAMS / "beside_fuse"


def play(contain, scene, *before, seconds=60):
    container = contain(LIMIT_MIB * MIB, *before, PROGRAMS / "scenes", scene, LIMIT_MIB)
    assert container.finish(seconds=seconds).status == 0


def test_a_page_that_waits_for_the_helper_keeps_what_the_kernel_writes_to_it(contain):
    play(contain, "page_is_written_forked_and_moved_while_it_waits_for_the_helper", BESIDE_FUSE)


def test_a_debugger_can_wait_for_a_call_that_needs_such_a_page(contain):
    play(contain, "debugger_waits_for_a_call_whose_page_waits_for_the_helper", BESIDE_FUSE)


@pytest.mark.idle
@pytest.mark.xfail(reason="bug 44: in that call it cannot be made to let the helper go",
                   raises=subprocess.TimeoutExpired, strict=False)
def test_a_debugger_can_read_such_a_page_itself(contain):
    play(contain, "debugger_reads_a_page_that_waits_for_the_helper", BESIDE_FUSE, seconds=10)


def test_a_debugger_gets_room_though_its_process_has_taken_it_all(contain):
    play(contain, "debugger_needs_cold_pages_once_a_call_has_filled_the_limit")
