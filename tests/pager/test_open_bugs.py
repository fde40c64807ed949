"""The known issues of what a program's calls can notice. See programs/scenes/open_bugs.cc."""

import signal
import subprocess
import time

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32
OPEN = {
    "descriptor_goes_to_another_pipe_during_a_write": "bug 77: the writer may not be asleep yet",
    "descriptor_goes_to_a_full_pipe_during_a_write": "bug 77: the rest goes to the other pipe",
    "recvmsg_with_room_for_descriptors_waits_for_all": "bug 59: a stop cuts it short",
    "ignored_signals_come_while_the_first_thread_writes": "bug 59: they cut another thread's call short",
    "proc_mem_reads_a_cold_page": "bug 59: /proc/PID/mem does not wait for a pager",
}


@pytest.mark.parametrize("scene", [
    pytest.param(scene, marks=pytest.mark.xfail(reason=reason, strict=False))
    for scene, reason in OPEN.items()])
def test_a_call_ends_as_without_a_pager(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0


@pytest.mark.xfail(reason="bugs 59 and 77: an ignored signal wakes a traced thread", strict=False)
@pytest.mark.parametrize("hazard", ["a_stopped_peek_outlasts_an_ignored_signal_and_a_low_water_mark",
                                    "a_waiting_write_goes_to_no_other_pipe_or_socket_despite_stops"])
def test_sigcont_does_nothing_to_a_running_program(contain, hazard):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB)
    deadline = time.monotonic() + 15
    while container.running and time.monotonic() < deadline:
        container.pager.send_signal(signal.SIGCONT)  # Which `run` passes on.
        time.sleep(0.05)
    assert container.finish(1).status == 0


def test_locked_memory_can_grow_beside_a_fork_in_a_child_that_has_its_helper(contain):
    container = contain(LIMIT_MIB * MIB, "env", "IN_A_CHILD=attached", PROGRAMS / "hazards",
                        "locked_mappings_grow_and_move_while_another_thread_forks", LIMIT_MIB)
    assert container.finish(60).status == 0


def test_locked_memory_can_grow_beside_a_fork_in_a_forked_child(contain):
    container = contain(LIMIT_MIB * MIB, "env", "IN_A_CHILD=1", PROGRAMS / "hazards",
                        "locked_mappings_grow_and_move_while_another_thread_forks", LIMIT_MIB)
    assert container.finish(60).status == 0


@pytest.mark.xfail(reason="bug 189: a new child has no userfaultfd that a fork leaves alone",
                   raises=subprocess.TimeoutExpired, strict=False)
def test_so_can_locked_shared_memory(contain):
    container = contain(LIMIT_MIB * MIB, "env", "SHARED=1", PROGRAMS / "hazards",
                        "locked_mappings_grow_and_move_beside_forks_in_new_children", LIMIT_MIB)
    assert container.finish(10).status == 0
