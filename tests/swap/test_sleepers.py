"""On cgroup v1, a thread that fell asleep at the limit goes on once there is room, whatever made it."""

import pytest

from harness import MIB, wait_until
from harness.cgroup import V2
from harness.puppet import PUPPET, Puppet

pytestmark = [pytest.mark.swap, pytest.mark.skipif(V2, reason="only cgroup v1 puts a thread to sleep at the limit")]


def test_room_that_comes_from_swapping_out_is_used(cluster, contain):
    """The kernel wakes nobody for such room (bug 1352). Without swappiness, the puppet's own reclaim fails."""
    container = contain(32 * MIB, PUPPET)
    puppet = Puppet(container.process)
    puppet.do("grow 8")
    cluster[0].pause()
    try:
        (puppet.cgroup.path / "memory.swappiness").write_text("0")
        puppet.send("grow 48", "check")
        wait_until(lambda: "under_oom 1" in puppet.cgroup.troubles(), "it sleeps at the limit")
    finally:
        cluster[0].resume()
    outcome = container.finish(20)
    assert (outcome.status, outcome.output) == (0, "ok\nok\n")
