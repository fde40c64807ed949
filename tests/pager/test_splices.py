"""A pipe sees what is written after vmsplice(), also where the pager does not hear of that call."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, WITHOUT_OTHER_TESTS_FUSE, preloading

LIMIT_MIB = 48
UNSEEN_RACE = pytest.mark.xfail(
    reason="bug 27: under attach and the hook, a pipe can take a shared page just as it leaves",
    strict=False)


@pytest.mark.parametrize("hazard", [
    "a_pipe_sees_writes_after_vmsplice",
    "cold_shared_pages_stay_in_a_pipe_that_took_them_unwritten",
    pytest.param("cold_shared_pages_stay_in_a_pipe_that_takes_them_as_they_leave", marks=UNSEEN_RACE)])
def test_under_attach(run_attached, hazard):
    assert run_attached(LIMIT_MIB * MIB, (PROGRAMS / "hazards", hazard, LIMIT_MIB)) == 0


@pytest.mark.parametrize("scene", ["debugger_comes_during_evictions", "debugger_comes_as_a_page_is_put_back"])
def test_the_check_does_not_wait_for_a_debugger(run_attached, scene):
    command = (PROGRAMS / "scenes", scene, LIMIT_MIB)
    assert run_attached(LIMIT_MIB * MIB, command, wrapper=WITHOUT_OTHER_TESTS_FUSE) == 0


def test_the_check_takes_no_page_that_mlockall_has_made_for_the_programs(contain):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", "all_is_locked_as_the_first_pages_leave",
                        LIMIT_MIB, options=("--trust-io-uring",), wrapper=preloading("slow_scanning"))
    outcome = container.finish()
    assert outcome.status == 0 and "lost" not in outcome.log
