"""A donor leaves a fifth of its file system to others, whose pods a kubelet would evict at 15%."""

import os
import subprocess

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same, needs_root

pytestmark = needs_root

DISK = 100 * MIB
FLOOR = 20 * MIB


def free_bytes(folder):
    usage = os.statvfs(folder)
    return usage.f_bavail * usage.f_frsize


@pytest.fixture
def small_disk(cleanup, tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "none", tmp_path], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", tmp_path])
    return tmp_path


def test_it_stops_lending_at_the_floor_and_gives_room_back(small_disk, start_cluster, start_device):
    borrower, donor, _, spare = start_cluster(hosts=4, slab="2M")
    donor.configure(disk_directory=str(small_disk), disk_floor_percent=20, reserve_percent=0)
    donor.restart()
    spare.lend(0)
    device = start_device(borrower, DISK)
    data = device.fill()
    assert FLOOR - MIB < free_bytes(small_disk) < FLOOR + 4 * MIB
    spare.lend("256M")
    (small_disk / "a neighbour's").write_bytes(bytes(15 * MIB))
    wait_until(lambda: free_bytes(small_disk) >= FLOOR, "the donor has given the room back")
    assert donor.lent_bytes() >= DISK / 4
    assert_same(device.read(), data)
