"""A member dies, and the only room is in a rack that already holds one of three copies."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("spare_slabs", [1, 0])
def test_the_copies_crowd_again(start_cluster, start_device, spare_slabs):
    cluster = start_cluster(hosts=5, lend=0, slab="1M", disk_limit=0)
    for host, rack in zip(cluster.hosts, "aaabc"):
        host.configure(rack=rack)
        host.restart()
    home, *holders, newcomer = cluster.hosts
    for holder in holders:
        holder.lend("8M")
    device = start_device(home, 8 * MIB, "3")
    data = device.fill()
    newcomer.lend("64M")
    wait_until(lambda: device.status()["makeshift_bytes"] == 0, "the pages have spread", seconds=30)
    newcomer.kill()
    for holder in holders:
        holder.lend(f"{8 + spare_slabs}M")

    def has_every_copy():
        status = device.status()
        return (status["degraded_bytes"] == status["crowded_bytes"] == 8 * MIB
                and all(one.lent_bytes() >= 8 * MIB for one in holders))

    with contextlib.suppress(TimeoutError):
        wait_until(has_every_copy, "the pages have three copies", seconds=30)
    assert_same(device.read(), data)
    assert has_every_copy()
