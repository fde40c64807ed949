"""A repair passes the borrow limit only while it holds both the old slabs and the new."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle

LIMIT = 36 * MIB


def test_the_volume_ends_within_its_limit(start_cluster, start_device):
    home, empty, *holders = start_cluster(hosts=4, lend=0, slab="1M", disk_limit=0).hosts
    home.configure(borrow_limit=str(LIMIT))
    home.restart()
    for holder in holders:
        holder.lend("128M")
    device = start_device(home, 16 * MIB, "2")
    data = device.fill()
    empty.lend("128M")
    holders[0].kill()

    def is_within_limit():
        return device.status()["leased_bytes"] <= LIMIT

    wait_until(lambda: empty.lent_bytes() > 0, "the repair has begun", seconds=30)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: device.status()["degraded_bytes"] == 0 and is_within_limit(), "it has ended", seconds=30)
    assert_same(device.read(), data)
    assert is_within_limit()
