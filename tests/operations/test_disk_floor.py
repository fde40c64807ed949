"""A donor leaves a fifth of its file system to others, whose pods a kubelet would evict at 15%."""

import os
import re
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


def test_the_doctor_knows_that_a_donor_under_the_floor_lends_nothing(cleanup, tmp_path, start_cluster):
    image, disk = tmp_path / "image", tmp_path / "disk"
    disk.mkdir()
    subprocess.run(["mke2fs", "-q", "-t", "ext4", "-m0", image, "128M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", disk])
    borrower, donor = start_cluster(hosts=2, slab="2M", lend="8M")
    donor.configure(disk_directory=str(disk), disk_floor_percent=20)
    donor.restart()

    def verdict(host, subject):
        return re.search(rf"(?m)^(\w+) +{subject} ", host.command("doctor", check=False).stdout)[1]

    assert (verdict(donor, "disk"), verdict(borrower, "peers")) == ("ok", "ok")
    subprocess.run(["fallocate", "--length", str(free_bytes(disk) - 16 * MIB), disk / "logs"], check=True)
    assert (verdict(donor, "disk"), verdict(borrower, "peers")) == ("warn", "FAIL")
