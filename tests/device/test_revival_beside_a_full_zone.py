"""Local disk holds a copy because the other zone has no room, and then that zone goes away."""

import time

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

LONGER_THAN_A_SEARCH = 6  # Seconds. A volume with pages on local disk asks the donors every 2.


@pytest.mark.parametrize("revived", [False, True])
def test_pages_outlast_the_own_zones_donors(start_cluster, start_device, state, revived):
    cluster = start_cluster(hosts=4, slab="1M", zone="here")
    cluster[3].configure(zone="there", lend=0)
    cluster[3].restart()
    device = start_device(cluster[0], MIB, state=state)
    data = device.fill()
    wait_until(lambda: device.status()["disk_bytes"] == MIB, "local disk holds a copy")
    cluster[3].kill()
    if revived:
        device.kill()
        device = start_device(cluster[0], MIB, state=state)
    end = time.monotonic() + LONGER_THAN_A_SEARCH
    wait_until(lambda: device.status()["disk_bytes"] == 0 or time.monotonic() > end, "it has searched")
    for host in cluster[1:3]:
        host.pause()
    for host in cluster[1:3]:
        host.wipe()
    for host in cluster[1:3]:
        host.restart()
    wait_until(lambda: device.status()["unreachable_bytes"] == 0, "its donors have answered")
    assert device.status()["lost_bytes"] == 0
    assert_same(device.read(), data)
