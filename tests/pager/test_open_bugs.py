"""Locked memory grows beside a fork: what is mended of bug 189, and what is left."""

import subprocess

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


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
