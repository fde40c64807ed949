"""An agent that starts beside its kept memory loses no page, whatever has become of its disk."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import MIB, PAGE, spillway, wait_until
from harness.checks import assert_same, needs_root

pytestmark = needs_root

SIZE = 16 * MIB


def copy_disk(host, name):
    subprocess.run(["cp", "-a", host.directory / "disk", host.directory / name], check=True)


def hand_over(host):
    os.kill(host.pid, signal.SIGUSR2)
    wait_until(lambda: not host.serving, "the agent has ended")


def park_all(donor):
    donor.command("reclaim", "1T", check=False)  # It may be late, since the disk has much to write.
    wait_until(lambda: donor.slab_files() == [], "its memory is free")


def open_files(host):
    return [str(link.resolve()) for link in Path(f"/proc/{host.pid}/fd").iterdir()]


@pytest.fixture
def pool(start_cluster, start_device):
    """A full device, the donor that a test harms, and the other holder."""
    borrower, donor, other = start_cluster(hosts=3, slab="2M")
    device = start_device(borrower, SIZE)
    device.fill()
    return device, donor, other


def assert_holds_alone(device, other, data):
    other.wipe()
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


@pytest.mark.parametrize("disk", ["restored in place", "copied", "emptied"])
def test_slabs_in_memory_are_saved_again_on_a_disk_that_lacks_their_writes(pool, disk):
    device, donor, other = pool
    copy_disk(donor, "copy")
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    hand_over(donor)
    if disk == "copied":
        donor.configure(disk_directory="copy")
    elif disk == "emptied":
        shutil.rmtree(next(donor.directory.glob("disk/slabs-*")))
    else:
        subprocess.run(["cp", "-a", f"{donor.directory}/copy/.", donor.directory / "disk"], check=True)
    donor.start()
    park_all(donor)
    assert_holds_alone(device, other, data)


@pytest.mark.threaded
@pytest.mark.parametrize("directory", ["empty", "an old copy", "a link"])
def test_parked_slabs_are_read_from_the_last_directory_until_they_are_gone(pool, directory):
    device, donor, other = pool
    if directory == "an old copy":
        copy_disk(donor, "next")
    elif directory == "a link":
        (donor.directory / "next").symlink_to("disk")
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    park_all(donor)
    donor.configure(disk_directory="next")
    for _ in range(2):
        hand_over(donor)
        donor.start()
    assert_holds_alone(device, other, data)
    device.kill()
    wait_until(lambda: donor.status()["parked_bytes"] == 0, "the slabs are released")
    if directory != "a link":
        wait_until(lambda: not any("/disk/" in name for name in open_files(donor)),
                   "the agent has let go of the last directory")


def has_stamped_all(donor):
    """Each record ends with the blocks that have changed since its slab's stamp."""
    table = (donor.directory / "slab-memory/slabs/records-1").read_bytes()
    pages = [table[start:start + PAGE] for start in range(0, len(table), PAGE)]
    records = [page[8:8 + int.from_bytes(page[4:8], "little")] for page in pages]
    return not any(any(record[-8:]) for record in records)


def test_a_restart_on_the_same_disk_saves_nothing_again(pool):
    device, donor, _ = pool
    device.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: has_stamped_all(donor), "the disk has a stamp for every write")
    donor.start()
    wait_until(lambda: "lending on" in donor.log.read_text(), "it has taken up its slabs")
    status = donor.status()
    device.process.send_signal(signal.SIGCONT)
    assert status["lent_bytes"] >= SIZE
    assert (status["unsaved_bytes"], status["saved_bytes"]) == (0, 0)


def test_an_agent_that_cannot_use_its_folder_of_slabs_does_not_start(pool):
    device, donor, other = pool
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    donor.lose_memory()
    [folder] = donor.directory.glob("disk/slabs-*")
    folder.chmod(0o770)
    refusal = spillway("agent", "--config", donor.config, check=False, timeout=20)
    assert refusal.returncode == 1 and "may hold borrowers' pages" in refusal.stderr
    folder.chmod(0o700)
    donor.start()
    assert_holds_alone(device, other, data)


def test_slabs_are_found_in_the_folder_of_an_agent_that_listened_on_every_address(pool):
    device, donor, other = pool
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    donor.lose_memory()
    [folder] = donor.directory.glob("disk/slabs-*")
    folder.rename(folder.with_name("slabs-0.0.0.0:" + folder.name.rpartition(":")[2]))
    donor.start()
    assert_holds_alone(device, other, data)


def test_an_agent_that_may_lend_less_than_the_last_reclaims_the_rest(pool):
    device, donor, other = pool
    data = device.fill()
    donor.configure(lend="4M")
    donor.start()
    wait_until(lambda: len(donor.slab_files()) <= 2, "it lends no more than it may")
    assert_holds_alone(device, other, data)


def test_a_donor_whose_memory_folder_is_too_small_lends_less_and_lives(start_cluster, start_device):
    borrower, donor, _ = start_cluster(hosts=3, slab="2M")
    donor.lose_memory()
    (donor.directory / "slab-memory").unlink()
    (donor.directory / "small").mkdir()
    (donor.directory / "slab-memory").symlink_to("small")
    mount = f"mount -t tmpfs -o noswap,size=7M,mode=0700 none {donor.directory}/small"
    if subprocess.run(["unshare", "--mount", "sh", "-c", mount]).returncode != 0:
        pytest.skip("THIS IS UNTESTED: it needs Linux 6.4")
    donor.start(["unshare", "--mount", "sh", "-c", mount + ' && exec "$@"', "sh"])
    device = start_device(borrower, SIZE)
    data = device.fill()
    wait_until(lambda: not donor.serving or "cannot lend a slab" in donor.log.read_text(), "it is full")
    assert donor.serving
    assert_same(device.read(), data)
