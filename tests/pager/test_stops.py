"""A stop holds every thread, takes no signal away, and leaves no thread traced.

See stops.cc and outlasting_calls.cc in programs/scenes.
"""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, preloading

LIMIT_MIB = 32
AWKWARD = preloading("awkward_stops")


def play(contain, scene, wrapper=()):
    return contain(LIMIT_MIB * MIB, "env", "-u", "LD_PRELOAD", PROGRAMS / "scenes", scene, LIMIT_MIB,
                   wrapper=wrapper).finish()


@pytest.mark.parametrize("scene", [
    "no_waiting_call_writes_to_read_only_memory", "a_threads_pending_sigcont_outlasts_stops",
    "a_first_thread_that_waits_is_let_go_with_the_others", "sigchld_comes_after_a_stop",
    "no_rings_worker_writes_to_read_only_memory", "no_read_from_a_disk_writes_to_read_only_memory",
    "a_rings_worker_is_busy_during_stops", "request_waits_in_a_ring_among_many_threads",
    "request_waits_in_a_ring_beside_some_read_only_memory"])
def test_a_stop_goes_unnoticed(contain, scene):
    assert play(contain, scene).status == 0


@pytest.mark.parametrize("scene", ["ignored_signals_come_as_a_stop_begins_and_ends",
                                   "a_sockets_error_comes_while_recvmmsg_is_stopped"])
def test_so_does_one_at_an_awkward_moment(contain, scene):
    assert play(contain, scene, AWKWARD).status == 0


# For each scene: the pager's wrapper, the one failure that is expected, and why.
OPEN = {
    "children_end_during_stops": (
        (), "wait has failed", "bug 297: posix_spawn blocks SIGCHLD for longer under a pager"),
    "ignored_signals_come_as_many_threads_are_stopped": (
        AWKWARD, "wait has failed", "bug 297: the signal wakes a thread that is not traced yet"),
    "a_sockets_error_comes_just_as_recvmmsg_stops": (
        AWKWARD, "error is gone", "bug 322: the error cannot be read without clearing it"),
    "a_waiting_call_takes_nothing_from_the_next_file": (
        (), "the next", "bug 77: it starts again by its descriptor's number"),
    "request_waits_in_a_ring_while_read_only_memory_must_leave": (
        (), "the request gave -4", "bug 151: its worker must stop when nothing else can leave"),
}


@pytest.mark.parametrize("scene", OPEN)
def test_so_does_every_stop(contain, scene):
    wrapper, failure, reason = OPEN[scene]
    outcome = play(contain, scene, wrapper)
    if outcome.status != 0 and failure in outcome.log:
        pytest.xfail(reason)
    assert outcome.status == 0
