"""The holders are full, one other donor is empty, and the borrower has no local disk."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("slab", ["1M", pytest.param("2M", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 1221: only a slab of the same size can replace a member"))])
def test_it_takes_the_place_of_a_holder_that_is_lost(start_cluster, start_device, slab):
    home, empty, *holders = start_cluster(hosts=4, lend=0, slab="1M", disk_limit=0).hosts
    empty.configure(slab=slab)
    empty.restart()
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
    known_failure_if(not is_whole() and empty.lent_bytes() == 0)
    assert is_whole()
