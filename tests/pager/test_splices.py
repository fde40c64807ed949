"""A pipe sees what is written after vmsplice(), also where the pager does not hear of that call."""

import os
import subprocess
import sys

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, WITHOUT_OTHER_TESTS_FUSE, preloading

LIMIT_MIB = 48
TIMED_OUT = 124
MISSED_WRITE = "the pipe has missed a write"
READS_HOLES = """
import mmap, os, time
file = os.memfd_create("sparse")
os.ftruncate(file, 256 << 20)
for offset in range(0, 256 << 20, 8 << 10):
    with mmap.mmap(file, 8 << 10, prot=mmap.PROT_READ, offset=offset) as window:
        window[::4096]
    time.sleep(0.0002)
time.sleep(300)
"""
WRITES_SHARED = """
import mmap
memory = mmap.mmap(-1, 96 << 20)
for round in range(1, 5):
    memory[::4096] = bytes([round]) * (96 << 8)
"""


@pytest.mark.parametrize("hazard", ["a_pipe_sees_writes_after_vmsplice",
                                    "cold_shared_pages_stay_in_a_pipe_that_took_them_unwritten"])
def test_under_attach(run_attached, hazard):
    assert run_attached(LIMIT_MIB * MIB, (PROGRAMS / "hazards", hazard, LIMIT_MIB)) == 0


def splice_as_they_leave(run_attached, tmp_path, how):
    trigger = f"STALL_TRIGGER={tmp_path / 'trigger'}"
    command = ("env", trigger, PROGRAMS / "scenes", f"a_pipe_that_took_leaving_pages_misses_no_write{how}", LIMIT_MIB)
    status = run_attached(LIMIT_MIB * MIB, command, wrapper=(*preloading("slow_punching"), trigger))
    assert not (tmp_path / "trigger").exists(), "no punch was held up"
    return status


@pytest.mark.parametrize("how", ["", "_after_reads_and_a_fork", "_through_a_second_mapping",
                                 "_through_a_mapping_that_has_moved_and_grown"])
def test_a_pipe_that_takes_shared_pages_as_they_leave_misses_no_write(run_attached, tmp_path, how):
    assert splice_as_they_leave(run_attached, tmp_path, how) == 0


def test_nor_one_through_a_mapping_that_has_grown_in_place(run_attached, tmp_path, capfd):
    status = splice_as_they_leave(run_attached, tmp_path, "_through_a_mapping_that_has_grown_in_place")
    if MISSED_WRITE in capfd.readouterr().err:
        pytest.xfail("bug 27: the new part has no write protection, and nothing tells of it")
    assert status == 0


def test_a_neighbour_that_is_given_the_freed_frames_does_not_pass_for_a_pipe(cleanup, run_attached):
    on_one_processor = ("taskset", "-c", str(max(os.sched_getaffinity(0))))
    neighbour = cleanup.enter_context(subprocess.Popen([*on_one_processor, sys.executable, "-c", READS_HOLES]))
    cleanup.callback(neighbour.kill)
    assert run_attached(LIMIT_MIB * MIB, (sys.executable, "-c", WRITES_SHARED), wrapper=on_one_processor) == 0


def test_the_writer_may_be_that_pipes_reader(run_attached):
    hazard = "cold_shared_pages_stay_in_a_pipe_that_takes_them_as_they_leave"
    status = run_attached(LIMIT_MIB * MIB, ("timeout", "--foreground", 8, PROGRAMS / "hazards", hazard, LIMIT_MIB))
    if status == TIMED_OUT:
        pytest.xfail("bug 27: the write waits for the pipe to be read")
    assert status == 0


@pytest.mark.parametrize("scene", ["debugger_comes_during_evictions", "debugger_comes_as_a_page_is_put_back"])
def test_the_check_does_not_wait_for_a_debugger(run_attached, scene):
    command = (PROGRAMS / "scenes", scene, LIMIT_MIB)
    assert run_attached(LIMIT_MIB * MIB, command, wrapper=WITHOUT_OTHER_TESTS_FUSE) == 0


def test_a_pipe_misses_no_write_though_a_debugger_cuts_the_check_short(run_attached):
    command = (PROGRAMS / "scenes", "debugger_cuts_the_check_of_spliced_pages_short", LIMIT_MIB)
    assert run_attached(LIMIT_MIB * MIB, command, wrapper=WITHOUT_OTHER_TESTS_FUSE) == 0


def test_nor_though_that_debugger_cannot_be_made_to_let_go(run_attached, capfd):
    command = (PROGRAMS / "scenes", "spliced_page_is_written_while_a_stuck_debugger_has_the_helper", LIMIT_MIB)
    status = run_attached(LIMIT_MIB * MIB, command, wrapper=WITHOUT_OTHER_TESTS_FUSE)
    if MISSED_WRITE in capfd.readouterr().err:
        pytest.xfail("bug 27: after 3 s, the writer gets a copy")
    assert status == 0


def test_the_check_takes_no_page_that_mlockall_has_made_for_the_programs(contain):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", "all_is_locked_as_the_first_pages_leave",
                        LIMIT_MIB, options=("--trust-io-uring",), wrapper=preloading("slow_scanning"))
    outcome = container.finish()
    assert outcome.status == 0 and "lost" not in outcome.log
