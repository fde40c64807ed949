"""The pager's thread does not change how a process ends. See programs/scenes/last_threads.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.parametrize("scene", [
    "only_thread_is_killed_by_its_filter",
    "only_thread_is_killed_by_a_filter_that_it_had_before_it_was_paged",
    "first_thread_is_killed_by_its_filter_and_another_ends_well",
    "first_thread_makes_a_bare_exit_once_it_has_joined_the_other",
    "last_thread_is_killed_by_its_filter_after_the_first_has_left",
    "last_thread_makes_a_bare_exit_after_the_first_has_left"])
def test_a_process_that_its_filter_kills_reports_that(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0


@pytest.mark.xfail(reason="bug 178: the kernel tells of exits only in the host's namespaces", strict=False)
def test_so_it_does_under_a_pager_in_a_pid_namespace_of_its_own(contain):
    command = (PROGRAMS / "scenes", "last_thread_makes_a_bare_exit_after_the_first_has_left", LIMIT_MIB)
    deaf = ("unshare", "--pid", "--kill-child", "--mount-proc")
    assert contain(LIMIT_MIB * MIB, *command, wrapper=deaf).finish().status == 0
