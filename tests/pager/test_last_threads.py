"""The pager's thread does not change how a process ends. See programs/scenes/last_threads.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.parametrize("scene", [
    "only_thread_is_killed_by_its_filter",
    "only_thread_is_killed_by_a_filter_that_it_had_before_it_was_paged",
    "first_thread_is_killed_by_its_filter_and_another_ends_well",
    pytest.param("last_thread_is_killed_by_its_filter_after_the_first_has_left", marks=pytest.mark.xfail(
        reason="bug 178: only the first thread leaves its status behind", strict=False))])
def test_a_process_that_its_filter_kills_reports_that(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0
