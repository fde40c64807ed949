"""The holders have only their reserves free, one other donor is empty, and the borrower has no local disk."""

import contextlib
import os

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


def is_whole(device):
    return device.status()["degraded_bytes"] == 0


@pytest.mark.parametrize("holder_is", ["dead", "alive"])
def test_it_takes_the_place_of_a_holder_that_has_spoilt_a_page(start_cluster, start_device, holder_is):
    home, empty, *holders = start_cluster(hosts=5, lend=0, slab="1M", disk_limit=0, reserve_percent=50).hosts
    for holder in holders:
        holder.lend("1M")
    device = start_device(home, 2 * MIB - MIB // 8, "2+1")
    written = device.fill()

    before = {one: one.status()["read_bytes"] for one in holders}
    device.read()
    faulty = max(holders, key=lambda one: one.status()["read_bytes"] - before[one])
    faulty.reclaim()
    for path in (faulty.directory / "disk").glob("slabs-*/*"):
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"spoilt", path.stat().st_size - MIB // 2)
    faulty.lend("1M")
    wait_until(lambda: faulty.lent_bytes() == MIB, "its slab is back in memory")

    def has_found_it():
        assert_same(device.read(), written)
        return device.status()["pages_damaged"]

    wait_until(has_found_it, "the volume has found the damage")
    empty.lend("64M")
    for holder in holders:
        holder.lend("2M")  # The second slab is its reserve.
    if holder_is == "dead":
        faulty.kill()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: is_whole(device), "it is repaired", seconds=30)
    assert_same(device.read(), written)
    assert is_whole(device)
