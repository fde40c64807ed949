"""A stripe with two spoilt members is repaired in a pool where only the reserves and two donors are free."""

import os
import time

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle

PROMISED_SECONDS = 30


def test_protection_is_whole_in_time(start_cluster, start_device):
    home, *donors = start_cluster(hosts=7, lend=0, slab="1M", disk_limit=0, reserve_percent=50).hosts
    empty, holders = donors[:2], donors[2:]
    for holder in holders:
        holder.lend("1M")
    device = start_device(home, 2 * MIB - MIB // 8, "2+2")
    written = device.fill()

    before = {one: one.status()["read_bytes"] for one in holders}
    device.read()
    faulty = sorted(holders, key=lambda one: before[one] - one.status()["read_bytes"])[:2]
    for quarters, holder in enumerate(faulty, start=2):
        holder.reclaim()
        for path in (holder.directory / "disk").glob("slabs-*/*"):
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), b"spoilt", path.stat().st_size - quarters * MIB // 4)
        holder.lend("1M")
        wait_until(lambda: holder.lent_bytes() == MIB and device.status()["degraded_bytes"] == 0,
                   "its slab is back in memory", seconds=PROMISED_SECONDS)

    def has_found_both():
        assert_same(device.read(), written)
        return device.log.read_text().count("has no good copy") == len(faulty)

    began = time.monotonic()
    wait_until(has_found_both, "the volume has found the damage")
    for donor in empty:
        donor.lend("64M")
    for holder in holders:
        holder.lend("2M")  # The second slab is its reserve.
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is repaired", seconds=2 * PROMISED_SECONDS)
    assert time.monotonic() - began < PROMISED_SECONDS
    assert_same(device.read(), written)
