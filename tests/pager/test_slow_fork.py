"""A fork may begin before the pager attaches, and end after it has looked for a mapping's sharers."""

import subprocess

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS

SCENE = (PROGRAMS / "scenes", "shared_memory_has_a_child_that_was_being_forked_as_paging_began", 48)
HELD = (PROGRAMS / "scenes", "shared_memory_is_unmapped_during_a_fork_that_is_held_throughout", "48")


def test_its_child_reads_no_zeros_in_shared_memory(contain):
    assert contain(48 * MIB, *SCENE).finish().status == 0


@pytest.mark.parametrize("command", [("env", "UNMAP=1", *SCENE), HELD], ids=["for 2 s", "throughout"])
def test_nor_if_the_parent_has_unmapped_it_meanwhile(contain, command):
    outcome = contain(48 * MIB, *command).finish()
    assert outcome.status == 0, outcome.log


@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="bug 1251: only the container's forks are waited for")
def test_nor_if_that_parent_is_outside_the_container(cluster, cleanup):
    cgroup = cleanup.enter_context(Cgroup.create(48 * MIB))
    parent = cleanup.enter_context(subprocess.Popen(
        ["env", f"MEMBERS={cgroup.path / 'cgroup.procs'}", *HELD], text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
    cleanup.callback(parent.kill)
    parent.stdout.readline()
    pager = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path]))
    cleanup.callback(pager.kill)
    wait_until(lambda: cluster[0].status()["borrowers"], "the agent lists the pager")
    _, log = parent.communicate("\n", timeout=120)
    known_failure_if("the child has read zeros" in log)
    assert parent.returncode == 0, log
