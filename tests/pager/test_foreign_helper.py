"""Where it shows that a helper is another user's thread. See programs/scenes/foreign_helper.cc."""

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


def play(contain, scene):
    return contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish()


@pytest.mark.xfail(reason="bug 254: the helper inherits the child, and may not signal it",
                   raises=KnownFailure, strict=False)
def test_a_child_hears_of_its_parents_death(contain):
    outcome = play(contain, "child_hears_of_its_parents_death")
    known_failure_if("no signal came" in outcome.log)
    assert outcome.status == 0


def test_a_process_can_make_its_group_nicer(contain):
    assert play(contain, "group_is_made_nicer_after_root_has_been_given_up").status == 0


@pytest.mark.xfail(reason="bug 255: only the caller's own helper steps aside", raises=KnownFailure, strict=False)
def test_so_it_can_if_another_of_the_group_is_paged(contain):
    outcome = play(contain, "group_is_made_nicer_by_a_child")
    known_failure_if("setpriority" in outcome.log and "not permitted" in outcome.log)
    assert outcome.status == 0
