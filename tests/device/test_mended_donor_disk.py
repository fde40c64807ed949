"""A donor's disk that has refused writes, or hung, leaves no harm behind."""

import contextlib
import signal
import subprocess

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same, needs_root

pytestmark = needs_root

SIZE = 8 * MIB


@contextlib.contextmanager
def refusing_writes(host):
    """As a file system does that has turned read-only."""
    paths = [*host.directory.glob("disk/slabs-*"), *host.directory.glob("disk/slabs-*/*")]
    subprocess.run(["chattr", "+i", *paths], check=True)
    try:
        yield
    finally:
        subprocess.run(["chattr", "-i", *paths], check=True)


def bytes_on_disk(host):
    return sum(file.stat().st_blocks * 512 for file in host.directory.glob("disk/slabs-*/*"))


@pytest.mark.threaded
@pytest.mark.parametrize("moment", ["restarts", "lends"])
def test_slabs_can_be_saved_though_the_disk_refused_writes_as_the_donor(start_cluster, start_device, moment):
    borrower, donor, other = start_cluster(hosts=3, slab="32M", unsaved_limit="1G")
    device = start_device(borrower, SIZE)
    if moment == "restarts":
        data = device.fill()
    with refusing_writes(donor):
        if moment == "restarts":
            donor.start()
            wait_until(lambda: "lending on" in donor.log.read_text(), "it has read its disk")
        else:
            data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    try:
        donor.command("reclaim", "1T", check=False)
        wait_until(lambda: donor.slab_files() == [], "its memory is free")
        other.wipe()
    finally:
        device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


@pytest.mark.threaded
def test_slabs_that_were_released_meanwhile_are_cleared_afterwards(start_cluster, start_device):
    borrower, donor, _ = start_cluster(hosts=3, slab="2M")
    device = start_device(borrower, SIZE)
    device.fill()
    with refusing_writes(donor):
        device.kill()
        wait_until(lambda: donor.lent_bytes() == 0, "the slabs are released")
        wait_until(lambda: donor.status()["disk_unfit"], "the status shows the disk's refusal")
    wait_until(lambda: bytes_on_disk(donor) < MIB, "the disk is clear")
    wait_until(lambda: not donor.status()["disk_unfit"], "the disk counts as fit")


def test_a_disk_that_refused_writes_at_the_start_counts_as_fit_once_it_is_mended(start_cluster, start_device):
    borrower, donor, _ = start_cluster(hosts=3, slab="2M")
    device = start_device(borrower, SIZE)
    device.fill()
    device.kill()
    wait_until(lambda: donor.lent_bytes() == 0 and bytes_on_disk(donor) < MIB, "the disk is clear")
    with refusing_writes(donor):
        donor.start()
        wait_until(lambda: donor.status()["disk_unfit"], "the status shows the disk's refusal")
    wait_until(lambda: not donor.status()["disk_unfit"], "the disk counts as fit")


def test_a_drain_ends_beside_a_hung_disk(start_cluster, start_device, freezable_disk):
    borrower, donor, _, spare = start_cluster(hosts=4, slab="2M")
    freeze = freezable_disk(donor)
    spare.lend(0)
    start_device(borrower, SIZE).fill()
    spare.lend("256M")
    freeze()
    donor.command("drain", "--timeout=60")
