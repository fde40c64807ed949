"""A pipe sees what is written after vmsplice(), also where the pager does not hear of that call."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, preloading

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


@pytest.mark.timeout(30)
@pytest.mark.xfail(reason="bug 27: now and then the check waits for a debugger after all", strict=False)
def test_the_check_does_not_wait_for_a_debugger(run_attached):
    scene = (PROGRAMS / "scenes", "debugger_comes_during_evictions", LIMIT_MIB)
    assert run_attached(LIMIT_MIB * MIB, scene) == 0


def test_the_check_takes_no_page_that_mlockall_has_made_for_the_programs(contain):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", "all_is_locked_as_the_first_pages_leave",
                        LIMIT_MIB, options=("--trust-io-uring",), wrapper=preloading("slow_scanning"))
    outcome = container.finish()
    assert outcome.status == 0 and "lost" not in outcome.log
