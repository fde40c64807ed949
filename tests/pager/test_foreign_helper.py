"""Where it shows that a helper is another user's thread. See programs/scenes/foreign_helper.cc."""

import sys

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


@pytest.mark.xfail(reason="bug 255: the helper is another user", raises=KnownFailure, strict=False)
@pytest.mark.parametrize("scene", ["group_is_made_nicer_after_root_has_been_given_up",
                                   "group_is_made_nicer_by_a_child"])
def test_a_process_can_make_its_group_nicer(contain, scene):
    outcome = play(contain, scene)
    known_failure_if("setpriority" in outcome.log and "not permitted" in outcome.log)
    assert outcome.status == 0


MAKES_ITS_GROUP_NICER = """
import ctypes, os
os.setpgid(0, 0)
held = b"x" * (96 << 20)
threads = os.listdir("/proc/self/task")
ctypes.CDLL(None).setpriority(os.PRIO_PGRP, 0, 1)
assert os.listdir("/proc/self/task") == threads
"""


def test_trying_that_costs_no_helper(contain):
    """There may be no way to make another."""
    container = contain(64 * MIB, sys.executable, "-c", MAKES_ITS_GROUP_NICER)
    assert container.finish().status == 0
