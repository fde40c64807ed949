"""The pager's thread does not change how a process ends. See programs/scenes/last_threads.cc."""

import os
import signal

import pytest

from harness import MIB, process, wait_until
from harness.puppet import PROGRAMS

LIMIT_MIB = 32
KILLED = "has ended thread by thread"


@pytest.mark.parametrize("scene", [
    "only_thread_is_killed_by_its_filter",
    "only_thread_is_killed_by_a_filter_that_it_had_before_it_was_paged",
    "first_thread_is_killed_by_its_filter_and_another_ends_well",
    "first_thread_makes_a_bare_exit_once_it_has_joined_the_other",
    "last_thread_is_killed_by_its_filter_after_the_first_has_left",
    "last_thread_makes_a_bare_exit_after_the_first_has_left"])
def test_a_process_that_its_filter_kills_reports_that(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0


def under_a_deaf_pager(contain, scene):
    """The kernel tells of exits only in the host's namespaces."""
    deaf = ("unshare", "--pid", "--kill-child", "--mount-proc")
    return contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB, wrapper=deaf).finish()


@pytest.mark.parametrize("scene", ["only_thread_is_killed_by_its_filter",
                                   "only_thread_makes_a_bare_exit_after_an_exec",
                                   "processes_end_as_a_whole_after_their_first_threads"])
def test_a_pager_that_hears_of_no_exit_leaves_a_status_that_it_can_tell(contain, scene):
    outcome = under_a_deaf_pager(contain, scene)
    assert outcome.status == 0 and KILLED not in outcome.log


@pytest.mark.parametrize("scene", ["last_thread_makes_a_bare_exit_after_the_first_has_left",
                                   "brief_last_thread_is_killed_by_its_filter"])
def test_it_guesses_no_other(contain, scene):
    outcome = under_a_deaf_pager(contain, scene)
    assert outcome.status == 0 or (KILLED in outcome.log and "its status is 0x9" in outcome.log)


def test_it_need_not_kill_for_that(contain):
    outcome = under_a_deaf_pager(contain, "last_thread_makes_a_bare_exit_after_the_first_has_left")
    if KILLED in outcome.log and "its status is 0x9" in outcome.log:
        pytest.xfail("bug 178: the kernel tells of exits only in the host's namespaces")
    assert outcome.status == 0


@pytest.mark.repeats
def test_nor_does_a_pager_that_has_slept_through_thousands_of_exits(contain):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", "many_threads_exit_before_the_last", LIMIT_MIB)
    pid = int(container.pager.stdout.readline())
    process.stop_while_it_traces_nothing(pid, container.pager.pid)
    try:
        print(file=container.pager.stdin, flush=True)
        wait_until(lambda: process.state(pid) == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 2,
                   "only the helper is left", 120)
    finally:
        container.pager.send_signal(signal.SIGCONT)
    outcome = container.finish()
    if KILLED in outcome.log and outcome.status == -signal.SIGKILL:
        pytest.xfail("bug 178: the kernel keeps only some thousands of notices")
    assert outcome.status == 7
