"""A pipe sees what is written after vmsplice(). Where the pager does not hear of that call, it fails."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, WITHOUT_OTHER_TESTS_FUSE, preloading

LIMIT_MIB = 48
GROWN_IN_PLACE = "_through_a_mapping_that_has_grown_in_place"


@pytest.mark.parametrize("pages", ["pages", "shared_pages"])
def test_a_pipe_that_took_pages_before_attach_misses_no_write(run_attached, pages):
    hazard = f"a_pipe_sees_writes_to_{pages}_that_it_took_before_paging_began"
    assert run_attached(LIMIT_MIB * MIB, (PROGRAMS / "hazards", hazard, LIMIT_MIB)) == 0


def splice_as_they_leave(start, tmp_path, how):
    trigger = f"STALL_TRIGGER={tmp_path / 'trigger'}"
    command = ("env", trigger, PROGRAMS / "scenes", f"a_pipe_that_took_leaving_pages_misses_no_write{how}", LIMIT_MIB)
    result = start(command, (*preloading("slow_punching"), trigger))
    assert not (tmp_path / "trigger").exists(), "no punch was held up"
    return result


@pytest.mark.parametrize("how", ["", "_after_reads_and_a_fork", "_through_a_second_mapping",
                                 "_through_a_mapping_that_has_moved_and_grown", GROWN_IN_PLACE])
def test_a_pipe_that_takes_shared_pages_as_they_leave_misses_no_write(contain, tmp_path, how):
    outcome = splice_as_they_leave(
        lambda command, wrapper: contain(LIMIT_MIB * MIB, *command, wrapper=wrapper).finish(), tmp_path, how)
    assert outcome.status == 0 and "the pipe took 256 pages" in outcome.log


@pytest.mark.parametrize("how", ["", GROWN_IN_PLACE])
def test_under_attach_it_is_given_none(run_attached, tmp_path, capfd, how):
    status = splice_as_they_leave(
        lambda command, wrapper: run_attached(LIMIT_MIB * MIB, command, wrapper=wrapper), tmp_path, how)
    assert status == 0 and "the pipe took 0 pages" in capfd.readouterr().err


@pytest.mark.parametrize("scene", ["debugger_comes_during_evictions", "debugger_comes_as_a_page_is_put_back"])
def test_the_check_does_not_wait_for_a_debugger(run_attached, scene):
    command = (PROGRAMS / "scenes", scene, LIMIT_MIB)
    assert run_attached(LIMIT_MIB * MIB, command, wrapper=WITHOUT_OTHER_TESTS_FUSE) == 0


def test_a_pipe_misses_no_write_though_a_debugger_cuts_the_check_short(run_attached):
    command = (PROGRAMS / "scenes", "debugger_cuts_the_check_of_spliced_pages_short", LIMIT_MIB)
    assert run_attached(LIMIT_MIB * MIB, command, wrapper=WITHOUT_OTHER_TESTS_FUSE) == 0


def test_nor_though_that_debugger_cannot_be_made_to_let_go(run_attached):
    command = (PROGRAMS / "scenes", "spliced_page_is_written_while_a_stuck_debugger_has_the_helper", LIMIT_MIB)
    assert run_attached(LIMIT_MIB * MIB, command, wrapper=WITHOUT_OTHER_TESTS_FUSE) == 0


def test_the_check_takes_no_page_that_mlockall_has_made_for_the_programs(contain):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", "all_is_locked_as_the_first_pages_leave",
                        LIMIT_MIB, options=("--trust-io-uring",), wrapper=preloading("slow_scanning"))
    outcome = container.finish()
    assert outcome.status == 0 and "lost" not in outcome.log
