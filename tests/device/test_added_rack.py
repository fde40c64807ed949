"""A donor that begins to lend in a full pool stops no page-outs, whatever its rack."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("spare_slabs", [1, 0])
def test_pages_spread_to_the_second_rack(start_cluster, start_device, spare_slabs):
    cluster = start_cluster(hosts=4, racks=1, lend=0, slab="1M", disk_limit=0)
    home, *holders, newcomer = cluster.hosts
    for holder in holders:
        holder.lend(f"{8 + spare_slabs}M")
    device = start_device(home, 8 * MIB, "2")
    data = device.fill()
    newcomer.configure(rack="second", lend="128M")
    newcomer.restart()

    def is_whole():
        status = device.status()
        return status["degraded_bytes"] == status["makeshift_bytes"] == 0

    with contextlib.suppress(TimeoutError):
        wait_until(is_whole, "the pages have spread", seconds=30)
    assert_same(device.read(), data)
    assert is_whole()
