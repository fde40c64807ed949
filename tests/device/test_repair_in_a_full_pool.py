"""Page-outs have filled the pool, and the borrower has no local disk."""

import os
import shutil
import subprocess

import pytest

from harness import MIB, PAGE, wait_until
from harness.checks import assert_same


@pytest.fixture(params=[("2", 1, 1), ("4+2", 4, 2)], ids=["2", "4+2"])
def full(request, start_cluster, start_device, state):
    """Gives the donors, a host that lends nothing, how many may be lost, and a call that starts it."""
    protection, data, spare = request.param
    reserve = 0 if data == 1 else 1  # Copies are replaced slab for slab, but a code needs a new stripe.
    home, idle, *donors = start_cluster(hosts=2 + data + spare, lend=0, slab="1M", disk_limit=0,
                                        park_limit=f"{4 + reserve}M", reserve_percent=20 * reserve).hosts
    for donor in donors:
        donor.configure(lend=f"{4 + reserve}M")
        donor.restart()
    return donors, idle, spare, lambda: start_device(home, 4 * data * MIB - MIB // 2, protection, state=state)


def is_whole(device):
    return device.status()["degraded_bytes"] == 0


@pytest.mark.parametrize("returns", ["stale", "empty"])
def test_a_donor_that_returns_protects_the_pages_again(full, returns):
    (victim, *others), _, spare, start = full
    device = start()
    device.fill()
    disk, backup = victim.directory / "disk", victim.directory / "backup"
    wait_until(lambda: subprocess.run(["cp", "-aT", disk, backup]).returncode == 0, "it is copied")
    data = device.fill()
    victim.kill()
    shutil.rmtree(disk)
    backup.rename(disk)
    victim.restart(keep_slabs=returns == "stale")
    wait_until(lambda: is_whole(device), "it is repaired")
    device.write(data[:PAGE])
    device.kill()
    for donor in others[:spare]:
        donor.restart()
    assert_same(start().read(), data)


def test_so_does_another_in_place_of_one_that_stays_away(full):
    (victim, *others), idle, spare, start = full
    device = start()
    data = device.fill()
    victim.kill()
    idle.lend("4M")
    wait_until(lambda: is_whole(device), "it is repaired")
    device.write(data[:PAGE])
    device.kill()
    for donor in others[:spare]:
        donor.restart()
    assert_same(start().read(), data)


@pytest.mark.parametrize("victim_is", ["back and empty", "dead"])
def test_two_sparse_stripes_are_repaired_in_the_reserve(start_cluster, start_device, victim_is):
    home, victim, first, second = start_cluster(hosts=4, lend=0, slab="1M", disk_limit=0, reserve_percent=50).hosts
    victim.lend("4M")
    first.lend("2M")
    device = start_device(home, 2 * MIB)
    data = os.urandom(MIB + MIB // 4)
    device.write(data[:MIB])
    second.lend("2M")
    client = device.connect()
    client.pwrite(data[MIB:], MIB)
    client.trim(3 * MIB // 4, 0)
    victim.restart() if victim_is == "back and empty" else victim.kill()
    wait_until(lambda: is_whole(device), "it is repaired")
    client.pwrite(data[:PAGE], 0)
    first.restart()
    assert_same(client.pread(MIB // 2, 3 * MIB // 4), data[-MIB // 2:])
