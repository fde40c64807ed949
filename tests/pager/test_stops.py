"""A stop holds every thread, takes no signal away, and leaves no thread traced. See programs/scenes/stops.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.parametrize("scene", [
    "no_waiting_call_writes_to_read_only_memory", "a_threads_pending_sigcont_outlasts_stops",
    "a_first_thread_that_waits_is_let_go_with_the_others", "sigchld_comes_after_a_stop",
    pytest.param("children_end_during_stops", marks=pytest.mark.xfail(
        reason="bug 297: an ignored signal wakes a thread that the stop does not hold", strict=False)),
    pytest.param("a_waiting_call_takes_nothing_from_the_next_file", marks=pytest.mark.xfail(
        reason="bug 77: it starts again by its descriptor's number", strict=False)),
    pytest.param("a_rings_worker_is_busy_during_stops", marks=pytest.mark.xfail(
        reason="bug 151: a stop interrupts a worker that is running", strict=False))])
def test_a_stop_goes_unnoticed(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0
