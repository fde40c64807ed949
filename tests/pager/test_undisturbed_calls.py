"""A stop leaves a thread in any call that it would spoil. See programs/scenes/undisturbed_calls.cc."""

import signal
import time

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.parametrize("scene", [
    "descriptor_goes_to_another_pipe_during_a_write", "descriptor_goes_to_a_full_pipe_during_a_write",
    "a_waiting_call_takes_nothing_from_the_next_file", "recvmsg_with_room_for_descriptors_waits_for_all",
    "request_waits_in_a_ring_among_many_threads", "a_rings_worker_is_busy_during_stops",
    "every_thread_waits_in_a_call", "a_thread_that_stays_in_its_call_is_let_go",
    "a_pending_sigcont_outlasts_stops"])
def test_a_stop_goes_unnoticed(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0


def run_amid_sigcont(contain, program, name):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / program, name, LIMIT_MIB)
    deadline = time.monotonic() + 15
    while container.running and time.monotonic() < deadline:
        container.pager.send_signal(signal.SIGCONT)  # Which `run` passes on.
        time.sleep(0.05)
    return container


def test_sigcont_does_nothing_to_a_program_that_waits(contain):
    assert run_amid_sigcont(contain, "scenes", "ring_is_waited_for_during_many_stops").finish().status == 0


@pytest.mark.xfail(reason="bugs 59 and 77: an ignored signal wakes a traced thread", strict=False)
@pytest.mark.parametrize("hazard", ["a_stopped_peek_outlasts_an_ignored_signal_and_a_low_water_mark",
                                    "a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops"])
def test_sigcont_does_nothing_to_a_running_program(contain, hazard):
    assert run_amid_sigcont(contain, "hazards", hazard).finish(1).status == 0
