"""The holders are full, one other donor is empty, and the borrower has no local disk."""

import time

import pytest

from harness import MIB
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("protection, data, spare", [("2", 1, 1), ("4+2", 4, 2)])
@pytest.mark.parametrize("how", ["reclaim", "drain"])
def test_it_takes_the_place_of_a_holder_that_wants_its_memory_back(start_cluster, start_device, protection, data,
                                                                   spare, how):
    reserve = 0 if data == 1 else 1  # Copies are replaced slab for slab, but a code needs a new stripe.
    home, empty, *holders = start_cluster(hosts=2 + data + spare, lend=0, slab="1M", disk_limit=0,
                                          reserve_percent=20 * reserve).hosts
    for holder in holders:
        holder.lend(f"{4 + reserve}M")
    device = start_device(home, 4 * data * MIB - MIB // 8, protection)
    written = device.fill()
    empty.lend("64M")
    if how == "reclaim":
        holders[0].reclaim()
    else:
        holders[0].command("drain", "--timeout", "1", check=False)

    def has_left():
        status = holders[0].status()
        return status["lent_bytes"] + status["parked_bytes"] == 0 and device.status()["degraded_bytes"] == 0

    deadline = time.monotonic() + 30
    while not has_left() and time.monotonic() < deadline:
        time.sleep(0.2)
    assert_same(device.read(), written)
    assert has_left()
    for holder in holders[1:1 + spare]:
        holder.restart()
    assert_same(device.read(), written)
