"""Pages leave local disk once two donors in different racks and zones have room."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("rack", ["r3", "r1"])
def test_the_pair_that_fits_is_found(start_cluster, start_device, rack):
    cluster = start_cluster(hosts=4, lend=0, slab="1M")
    for host, site in zip(cluster, [("c", "r1"), ("a", "r1"), ("a", "r2"), ("b", rack)]):
        host.configure(zone=site[0], rack=site[1])
        host.restart()
    home, first, *others = cluster.hosts
    first.lend("256M")
    device = start_device(home, 8 * MIB, "2")
    data = device.fill()
    for donor in others:
        donor.lend("256M")

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: device.status()["disk_bytes"] == 0, "the pages leave the disk", seconds=30)
    assert_same(device.read(), data)
    assert device.status()["disk_bytes"] == 0
