"""A lasting volume's slabs on local disk cannot be deleted or moved under it, and are found again."""

import shutil
import signal
import struct
import subprocess
import time

import nbd
import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if, needs_root
from harness.process import open_files
from harness.program import spillway
from harness.reboot import PROMISED

SIZE = 16 * MIB
LONGER_THAN_CLEANUP = 6  # Seconds. An agent looks at its disk every 5.
WITHOUT_THE_RIGHT = ["setpriv", "--bounding-set=-linux_immutable,-dac_read_search"]

pytestmark = needs_root


@pytest.fixture
def host(tight_cluster):
    """Its volumes have all their pages on local disk."""
    for donor in tight_cluster[1:]:
        donor.lend("0")
    return tight_cluster[0]


def succeeds(*command):
    return subprocess.run(command, stderr=subprocess.DEVNULL).returncode == 0


def folders_in(disk):
    return [path for path in disk.glob("volumes/*") if not path.suffix]


def state_file(fixed):
    crc = 2**64 - 1
    for byte in fixed:  # CRC-64/XZ.
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0xC96C5795D7870F42 if crc & 1 else 0)
    return b"spwstate" + struct.pack("<IIQ", 1, len(fixed), crc ^ 2**64 - 1) + fixed + bytes(-len(fixed) % 8)


@pytest.mark.parametrize("tool", ["mv", "cp -a", "true"])
@pytest.mark.parametrize("file_system", ["same", "other"])
def test_a_running_volume_takes_its_slabs_along(host, state, start_device, tool, file_system):
    device = start_device(host, SIZE, state=state)
    device.write(b"a" * 4 * MIB)
    host.kill()
    old = host.directory / "disk"
    new = (old if file_system == "same" else state).with_name("ssd")
    assert succeeds(*tool.split(), old, new) == ((tool, file_system) != ("mv", "other"))
    data = device.fill()
    host.configure(disk_directory=str(new))
    host.restart(keep_slabs=True)
    wait_until(lambda: f"are now in {new}" in device.log.read_text(), "the pages have moved")
    device.write(b"b" * MIB)
    data = b"b" * MIB + data[MIB:]
    assert_same(device.read(), data)
    host.kill()
    device.kill()
    assert succeeds("rm", "-rf", old)
    device = start_device(host, SIZE, state=state)
    assert_same(device.read(), data)
    device.process.terminate()
    assert device.process.wait() == 0
    assert succeeds("rm", "-rf", new)


@pytest.mark.parametrize("tool", ["mv", "true"])
def test_a_release_that_knows_one_folder_finds_the_slabs_or_refuses_the_state(host, state, start_device, tool):
    """That of 2642cefe looks under the marker's name, and gives up at a `moves` of an unknown version."""
    device = start_device(host, SIZE, state=state)
    data = device.fill()
    [marker] = state.glob("id-*")
    assert not (state / "moves").exists()
    host.kill()
    new = host.directory / "ssd"
    assert succeeds(tool, host.directory / "disk", new)
    host.configure(disk_directory=str(new))
    host.restart(keep_slabs=True)
    wait_until(lambda: f"are now in {new}" in device.log.read_text(), "the pages have moved")
    for _ in range(2):
        device.kill()
        if tool == "mv":
            assert (new / "volumes" / marker.name).is_dir() and not (state / "moves").exists()
        else:
            assert struct.unpack_from("<8sI", (state / "moves").read_bytes()) == (b"spwstate", 2**32 - 1)
        device = start_device(host, SIZE, state=state)
        assert_same(device.read(), data)


def test_a_kill_in_the_middle_of_a_move_loses_nothing(host, state, start_device):
    device = start_device(host, SIZE, state=state)
    device.fill()
    host.kill()
    old, new = host.directory / "disk", state.with_name("ssd")
    subprocess.run(["cp", "-a", old, new], check=True)  # The first half of `mv`.
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    succeeds("rm", "-rf", old)
    device.kill()
    host.configure(disk_directory=str(new))
    host.restart(keep_slabs=True)
    device = start_device(host, SIZE, state=state)
    assert_same(device.read(), data)
    wait_until(lambda: f"are now in {new}" in device.log.read_text(), "the pages have moved")
    shutil.rmtree(old)
    device.kill()
    assert_same(start_device(host, SIZE, state=state).read(), data)


@pytest.mark.idle
def test_a_dead_volumes_folder_stays_until_its_state_is_deleted(host, state, start_device):
    device = start_device(host, SIZE, state=state)
    data = device.fill()
    device.kill()
    disk = host.directory / "disk"
    [folder] = folders_in(disk)
    assert not succeeds("mv", folder, folder.with_name("other"))
    assert not succeeds("rm", "-rf", disk / "volumes")
    host.restart(keep_slabs=True)
    with pytest.raises(TimeoutError):
        wait_until(lambda: not folder.exists(), "the agent has removed it", seconds=LONGER_THAN_CLEANUP)
    device = start_device(host, SIZE, state=state)
    assert_same(device.read(), data)
    device.kill()
    shutil.rmtree(state)
    wait_until(lambda: not folder.exists(), "the agent removes it", seconds=PROMISED)


@pytest.mark.parametrize("agent", ["running", "killed"])
def test_a_revival_finds_a_directory_that_has_been_renamed(host, state, start_device, agent):
    device = start_device(host, SIZE, state=state)
    device.write(b"a" * MIB)
    if agent == "killed":
        host.kill()
    renamed = (host.directory / "disk").rename(host.directory / "ssd")
    data = device.fill()  # For this it makes more files.
    device.kill()
    device = start_device(host, SIZE, state=state)
    assert_same(device.read(), data)
    device.process.terminate()
    assert device.process.wait() == 0 and not folders_in(renamed)


def test_a_cluster_that_is_down_can_be_deleted(tight_cluster, host, state, start_device):
    device = start_device(host, SIZE, state=state)
    device.fill()
    device.kill()
    assert not succeeds("rm", "-rf", host.directory / "disk" / "volumes")
    spillway("cluster", "down", "--dir", tight_cluster.directory)
    shutil.rmtree(host.directory / "disk" / "volumes")


def test_a_volume_that_cannot_pin_its_folder_says_so_and_shows_a_loss(tight_cluster, state, start_device):
    def start():
        return start_device(tight_cluster[0], SIZE, state=state, wrapper=WITHOUT_THE_RIGHT)

    device = start()
    wait_until(lambda: "do not delete or move `disk_directory`" in device.log.read_text(), "it warns")
    data = device.fill()
    device.kill()
    device = start()
    assert_same(device.read(), data)
    device.kill()
    shutil.rmtree(tight_cluster[0].directory / "disk" / "volumes")
    device = start()
    wait_until(lambda: device.status()["lost_bytes"], "the loss shows")
    wait_until(lambda: "slabs are missing" in device.log.read_text(), "it is logged")
    with pytest.raises(nbd.Error, match="EIO"):
        device.read()
    data = device.fill()
    assert_same(device.read(), data)


def test_a_move_that_an_earlier_version_left_half_done_is_taken_up(host, state, start_device):
    """It had renamed one file, copied another and written to the copy, and not touched the rest."""
    def start():
        return start_device(host, SIZE, state=state, wrapper=WITHOUT_THE_RIGHT)

    device = start()
    device.fill()
    device.kill()
    [old] = folders_in(host.directory / "disk")
    renamed, copied, *rest = sorted(old.glob("*.[0-7]"))
    stale = copied.read_bytes()
    device = start()
    data = device.fill()
    device.kill()
    new = host.directory / "ssd" / "volumes" / old.name
    new.mkdir(0o700, parents=True)
    for file in renamed, copied:
        (new / f"{file.name}.arrival").write_text(f"{file.rename(new / file.name)}\n1")
    copied.write_bytes(stale)
    (new / rest[0].name).write_bytes(stale)  # As by `cp`, with no note.
    (state / "disk-folders").unlink()
    (state / "moves").write_bytes(state_file(bytes(new.parents[1]) + b"\0"))
    for _ in range(2):
        device = start()
        assert_same(device.read(), data)
        device.kill()


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 2150: the volume keeps its old files open")
def test_deleting_the_old_directory_frees_its_room(host, state, start_device):
    device = start_device(host, SIZE, state=state)
    data = device.fill()
    old, new = host.directory / "disk", host.directory / "ssd"
    host.configure(disk_directory=str(new))
    host.restart(keep_slabs=True)
    wait_until(lambda: f"are now in {new}" in device.log.read_text(), "the pages have moved")
    assert succeeds("rm", "-r", old)
    time.sleep(LONGER_THAN_CLEANUP)
    assert_same(device.read(), data)
    known_failure_if(any(str(file.resolve()).startswith(f"{old}/") for file in open_files(device.process.pid)))


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 2148: it keeps the directory that it began with")
def test_a_volume_without_a_state_folder_uses_the_new_directory_too(host, start_device):
    device = start_device(host, SIZE)
    device.write(b"a" * MIB)
    new = host.directory / "ssd"
    host.configure(disk_directory=str(new))
    host.restart(keep_slabs=True)
    device.status()
    data = device.fill()
    assert_same(device.read(), data)
    known_failure_if(not any(str(file.resolve()).startswith(f"{new}/#") for file in open_files(device.process.pid)))
