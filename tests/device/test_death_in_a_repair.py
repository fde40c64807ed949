"""Heirs free a dead volume's slabs, even if its agent has never heard of them (bug 2046)."""

import pytest

from harness import MIB, wait_until

pytestmark = pytest.mark.idle

SLABS = 32  # Only sixteen are fetched at a time, and at this repair_rate the rest wait long for their turn.


def test_heirs_that_were_waiting_for_their_turn(start_cluster, start_device):
    home, dying, source, *heirs = start_cluster(hosts=11, slab="1M", repair_rate="1M", reserve_percent=0).hosts
    for heir in heirs:
        heir.lend("0")
    device = start_device(home, SLABS * MIB)
    device.fill()
    device.wait_until_nothing_is_leased_ahead(2 * device.size)
    for heir in heirs:
        heir.lend("4M")
    home.kill()
    dying.lose_memory()
    wait_until(lambda: all(heir.slab_files() for heir in heirs), "every heir has lent a slab", seconds=60)
    device.kill()
    home.start()
    wait_until(lambda: not any(donor.lent_bytes() + donor.status()["parked_bytes"] for donor in (source, *heirs)),
               "every slab is free")
