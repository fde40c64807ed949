"""An agent that starts beside its kept memory loses no page, whatever has become of its disk."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import MIB, PAGE, spillway, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if, needs_root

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


@contextlib.contextmanager
def stalling_opens(donor):
    """Whoever opens its files of slabs for writing waits, for 45 s or until the block ends."""
    def take_lease(file):
        with contextlib.suppress(BlockingIOError):
            return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK) == 0

    with contextlib.ExitStack() as files:
        for path in donor.directory.glob("disk/slabs-*/*"):
            file = files.enter_context(path.open())
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
            wait_until(lambda: take_lease(file), "the last agent has let go")
        yield


@pytest.fixture
def pool(cleanup, start_cluster, start_device):
    """A full device, the donor that a test harms, and the other holder."""
    borrower, donor, other = start_cluster(hosts=3, slab="2M")
    device = start_device(borrower, SIZE)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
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
    assert status["lent_bytes"] >= SIZE
    assert (status["unsaved_bytes"], status["saved_bytes"]) == (0, 0)


@pytest.mark.parametrize("slabs", ["in memory", "parked"])
def test_a_copy_with_the_latest_stamps_is_not_believed(pool, slabs):
    """A program that looks for the holes first and reads later, as `tar --sparse` does, makes such copies."""
    device, donor, other = pool
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    if slabs == "parked":
        park_all(donor)
    wait_until(lambda: has_stamped_all(donor), "the disk has a stamp for every write")
    hand_over(donor)
    copy_disk(donor, "copy")
    for path in donor.directory.glob("copy/slabs-*/*"):
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(MIB), path.stat().st_size - MIB)
    donor.configure(disk_directory="copy")
    donor.start()
    park_all(donor)
    assert_holds_alone(device, other, data)


@pytest.mark.parametrize("records", ["kept", "lost"])
def test_a_copy_of_parked_slabs_is_kept_for_when_the_original_has_gone(pool, records):
    device, donor, other = pool
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    park_all(donor)
    wait_until(lambda: has_stamped_all(donor), "the disk has a stamp for every write")
    hand_over(donor)
    if records == "lost":
        donor.lose_memory()
    copy_disk(donor, "copy")
    donor.configure(disk_directory="copy")
    donor.start()
    wait_until(lambda: "earlier folder" in donor.log.read_text(), "it has chosen the original")
    hand_over(donor)
    shutil.rmtree(next(donor.directory.glob("disk/slabs-*")))
    donor.start()
    assert_holds_alone(device, other, data)


def test_an_agent_without_records_waits_for_the_disk_that_it_has_left(pool):
    device, donor, other = pool
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    donor.lose_memory()
    donor.configure(disk_directory="next")
    with stalling_opens(donor):
        donor.start()
        wait_until(lambda: "an earlier `disk_directory`" in donor.log.read_text(), "it has noticed the stall")
        assert "lending nothing until" in donor.log.read_text()
    assert_holds_alone(device, other, data)


def test_a_donor_on_a_copy_of_its_parked_slabs_has_room_to_lend(pool, start_device):
    device, donor, _ = pool
    device.process.send_signal(signal.SIGSTOP)
    park_all(donor)
    wait_until(lambda: has_stamped_all(donor), "the disk has a stamp for every write")
    parked = donor.status()["parked_bytes"]
    hand_over(donor)
    copy_disk(donor, "copy")
    donor.configure(disk_directory="copy", park_limit=parked + 8 * MIB)
    donor.start()
    start_device(device.host, MIB).fill()
    wait_until(donor.lent_bytes, "it lends", seconds=30)


def test_an_agent_that_has_left_a_hung_disk_serves_its_slabs(pool):
    device, donor, other = pool
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    hand_over(donor)
    donor.configure(disk_directory="next")
    with stalling_opens(donor):
        donor.start()
        wait_until(lambda: "does not answer" in donor.log.read_text(), "it has given up on that disk")
        assert_holds_alone(device, other, data)


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 1510: it turns borrowers away until it has read its disk")
def test_an_agent_that_starts_on_a_hung_disk_serves_its_slabs(pool):
    _, donor, _ = pool
    hand_over(donor)
    with stalling_opens(donor):
        donor.start()
        time.sleep(10)
        known_failure_if(donor.status()["connections"] == 0)


@pytest.mark.parametrize("writes_stamps", [True, pytest.param(False, marks=[pytest.mark.long, pytest.mark.xfail(
    raises=KnownFailure, reason="bug 2153: a release without stamps leaves no sign of its writes")])])
def test_memory_that_another_agent_has_passed_over_is_not_believed(start_cluster, start_device, writes_stamps):
    """The pool has no room for a repair, so the torn slab is checked where it is, and lent again."""
    borrower, donor, other = start_cluster(hosts=3, slab="16M", lend="16M", park_limit="16M", disk_limit=0)
    device = start_device(borrower, 12 * MIB)
    data = os.urandom(device.size)
    device.write(data[:4 * MIB])
    wait_until(lambda: has_stamped_all(donor), "the disk has a stamp for every write")
    donor.kill()
    headers = {path: path.read_bytes()[:PAGE] for path in donor.directory.glob("disk/slabs-*/*")}
    memory = donor.directory / "slab-memory/slabs"
    passed_over = memory.rename(memory.with_name("of another path"))
    donor.start()
    wait_until(lambda: donor.lent_bytes() and device.status()["degraded_bytes"] == 0, "it is whole", seconds=60)
    device.write(data[4 * MIB:], 4 * MIB)
    donor.lose_memory()
    for path, header in ({} if writes_stamps else headers).items():
        with path.open("r+b") as file:
            file.write(header)
    passed_over.rename(memory)
    device.process.send_signal(signal.SIGSTOP)
    donor.start()
    other.wipe()
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: donor.status()["tenants"], "it has taken up its slab")
    known_failure_if(not writes_stamps and not donor.status()["parked_bytes"])
    assert_same(device.read(), data)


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


def test_an_agent_starts_though_it_cannot_note_its_directory(pool):
    device, donor, other = pool
    data = device.fill()
    (donor.directory / "slab-memory/slabs.disks.new").mkdir()  # As a full file system, it refuses the list.
    donor.configure(disk_directory="next")
    donor.start()
    assert_holds_alone(device, other, data)


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 2250: a donor asks no agent that is a stranger to it")
def test_an_old_disk_keeps_no_dead_slabs_of_a_host_that_is_no_peer(pool):
    """The borrower calls from 127.0.0.1, and its agent listens on another address."""
    device, donor, _ = pool
    copy_disk(donor, "copy")
    device.kill()
    wait_until(lambda: donor.lent_bytes() == 0, "the slabs are released")
    time.sleep(5)  # For the last repeat of that message.
    donor.wipe()
    donor.configure(peers=[], disk_directory="copy")
    donor.start()
    time.sleep(30)
    known_failure_if(donor.status()["parked_bytes"] != 0)


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 2247: what is not shown to be on the disk is saved first")
def test_nothing_is_unsaved_after_an_upgrade_from_a_release_without_stamps(pool):
    device, donor, _ = pool
    device.process.send_signal(signal.SIGSTOP)
    hand_over(donor)
    with (donor.directory / "slab-memory/slabs/records-1").open("r+b") as table:
        for start in range(0, os.fstat(table.fileno()).st_size, PAGE):
            if size := int.from_bytes(os.pread(table.fileno(), 4, start + 4), "little"):
                os.pwrite(table.fileno(), (size - 40).to_bytes(4, "little"), start + 4)
                os.pwrite(table.fileno(), b"\0", start + 255)  # It has no proof.
    donor.start()
    wait_until(lambda: "lending on" in donor.log.read_text(), "it has taken up its slabs")
    assert donor.lent_bytes() >= SIZE
    known_failure_if("of which 0 B" not in donor.log.read_text())
