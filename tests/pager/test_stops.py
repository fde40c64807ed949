"""A stop holds every thread, takes no signal away, and leaves no thread traced.

See stops.cc, outlasting_calls.cc, racing_calls.cc and open_bugs.cc in programs/scenes.
"""

import signal
import time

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
    "request_waits_in_a_ring_while_executable_memory_must_leave", "no_read_from_a_disk_writes_to_read_only_memory",
    "a_rings_worker_is_busy_during_stops", "request_waits_in_a_ring_among_many_threads",
    "request_waits_in_a_ring_beside_some_read_only_memory", "no_rings_worker_writes_to_read_only_memory",
    "recvmmsg_leaves_no_gap_in_a_busy_stream"])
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
    "rings_workers_fill_new_memory": (
        (), "the request gave", "bug 328: no stop holds a worker that is about to reach the limit"),
    "descriptor_goes_to_another_pipe_during_a_write": (
        (), "but the pipe got", "bug 77: the writer may not be asleep yet"),
    "descriptor_goes_to_a_full_pipe_during_a_write": (
        (), "but the pipe got", "bug 77: the rest goes to the other pipe"),
    "recvmsg_with_room_for_descriptors_waits_for_all": ((), "it was short", "bug 59: a stop cuts it short"),
    "ignored_signals_come_while_the_first_thread_writes": (
        (), "it was short", "bug 59: they cut another thread's call short"),
    "proc_mem_reads_a_cold_page": (
        (), "Input/output error", "bug 59: /proc/PID/mem does not wait for a pager"),
    "ring_is_waited_for_beside_another_thread": (
        (), "returned before its completion", "bug 171: the wait is not taken up again"),
}


def expect_pass_or(failure, reason, outcome):
    if outcome.status != 0 and failure in outcome.log:
        pytest.xfail(reason)
    assert outcome.status == 0


@pytest.mark.parametrize("scene", OPEN)
def test_so_does_every_stop(contain, scene):
    wrapper, failure, reason = OPEN[scene]
    expect_pass_or(failure, reason, play(contain, scene, wrapper))


def test_a_write_stays_with_its_file_though_it_has_only_just_begun(contain):
    container = contain(48 * MIB, "env", "AT_ONCE=1", PROGRAMS / "hazards",
                        "a_write_stays_with_its_file_despite_stops", 48)
    expect_pass_or("but the pipe got", "bug 77: the writer may not be asleep yet", container.finish())


@pytest.mark.parametrize("hazard, failure", [
    ("a_stopped_peek_outlasts_an_ignored_signal_and_a_low_water_mark", "it gave 3"),
    ("a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops", "the rest went to another file")])
def test_sigcont_does_nothing_to_a_running_program(contain, hazard, failure):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB)
    deadline = time.monotonic() + 15
    while container.running and time.monotonic() < deadline:
        container.pager.send_signal(signal.SIGCONT)  # Which `run` passes on.
        time.sleep(0.05)
    expect_pass_or(failure, "bugs 59 and 77: an ignored signal wakes a traced thread", container.finish())
