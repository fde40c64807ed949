"""The holders are full, one other donor is empty, and the borrower has no local disk."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


def test_it_takes_the_place_of_a_holder_that_is_lost(start_cluster, start_device):
    home, empty, *holders = start_cluster(hosts=4, lend=0, slab="1M", disk_limit=0).hosts
    for holder in holders:
        holder.lend("4M")
    device = start_device(home, 4 * MIB - MIB // 8)
    written = device.fill()
    empty.lend("64M")
    holders[0].restart()

    def is_whole():
        return device.status()["degraded_bytes"] == 0

    with contextlib.suppress(TimeoutError):
        wait_until(is_whole, "it is repaired", seconds=30)
    assert_same(device.read(), written)
    assert is_whole()
