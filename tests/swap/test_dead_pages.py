"""A killed container's pages leave the donors on this machine's kernel, whether or not it can be swept."""

import os

import pytest

from harness import MIB, wait_until
from harness.container import Container
from harness.puppet import PUPPET, Puppet

pytestmark = pytest.mark.swap


@pytest.mark.alone
def test_a_killed_containers_pages_are_freed_within_30_seconds(cluster, cleanup):
    # With the agent's threads on one processor too, the two share nearly every cluster of slots.
    processor = min(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{cluster[0].pid}/task"):
        os.sched_setaffinity(int(thread), [processor])
    containers = [cleanup.enter_context(Container(cluster[0], 32 * MIB, ["taskset", "-c", processor, PUPPET]))
                  for _ in range(2)]
    survivor, victim = (Puppet(container.process) for container in containers)
    for _ in range(96):
        for puppet in (survivor, victim):
            puppet.do("grow 1")

    def stored():
        return sum(area["stored_bytes"] for area in cluster[0].status()["borrowers"])

    most = survivor.bytes_out() * 9 // 8 + os.cpu_count() * MIB // 2  # As docs/sweep.md says.
    assert stored() > most
    containers[1].process.kill()
    try:
        wait_until(lambda: stored() <= most, "the victim's pages have been freed", seconds=30, interval=0.2)
    except TimeoutError:
        if "the swap areas were renewed" not in cluster[0].log.read_text():
            raise
        left = stored()
        survivor.do("check")
        pytest.xfail(f"bug 2301: a renewal has left {left // MIB} MiB stored, where {most // MIB} are allowed")
    survivor.do("check")
