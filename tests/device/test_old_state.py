"""State that is old, or that the agent has given up, is refused before anything is served."""

import random
import shutil
import subprocess
import time
import zlib
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if
from harness.program import PAGE
from harness.reboot import PROMISED, held_bytes

SIZE = 4 * MIB
LONGER_THAN_A_REMINDER = 12  # Seconds. The first comes 10 after a death.


def copy_over(source, target):
    subprocess.run(["cp", "-aT", source, target], check=True)


def a_changed_stripe(backup, state):
    """Not always the first: a write that is late goes to another."""
    return next(file.name for file in sorted(backup.glob("stripe-*"))
                if subprocess.run(["cmp", "-s", file, state / file.name]).returncode != 0)


def has_witness(marker):
    keys = [line.split()[0] for line in Path("/proc/sysvipc/shm").read_text().splitlines()[1:]]
    return zlib.crc32(bytes(marker)) | 1 in [int(key) % 2**32 for key in keys]


def move_away_until_freed(cluster, state):
    elsewhere = state.rename(state.with_name("elsewhere"))
    disk = cluster[0].directory / "disk"
    wait_until(lambda: any(not file.suffix for file in disk.glob("deaths/*")), "its death is recorded")
    wait_until(lambda: not (held_bytes(cluster) or any(disk.glob("volumes/*"))), "its slabs are free",
               seconds=PROMISED)
    return elsewhere


@pytest.mark.parametrize("change", ["write", "trim"])
@pytest.mark.parametrize("put_back", ["anew", "in_place", "with_its_parent", "one_stripe"])
def test_a_copy_of_a_running_volumes_state_is_refused(cluster, state, start_device, tmp_path, change,
                                                      put_back):
    device = start_device(cluster[0], SIZE, state=state)
    device.write(b"a" * MIB)
    backup = tmp_path / "backup"
    wait_until(lambda: subprocess.run(["cp", "-aT", state.parent, backup]).returncode == 0, "it is copied")
    if change == "write":
        device.write(b"b" * PAGE)
    else:
        device.connect().trim(PAGE, 0)
    device.kill()
    if put_back == "anew":
        shutil.rmtree(state)
    stripe = a_changed_stripe(backup / "state", state)
    part = {"with_its_parent": ".", "one_stripe": f"state/{stripe}"}.get(put_back, "state")
    copy_over(backup / part, state.parent / part)
    for _ in range(2):
        with pytest.raises(RuntimeError, match="cannot use the volume"):
            start_device(cluster[0], SIZE, state=state)


def test_a_copy_from_before_the_last_revival_is_refused_without_a_witness(cluster, state, start_device,
                                                                          tmp_path):
    def start():
        return start_device(cluster[0], SIZE, state=state, wrapper=["unshare", "--ipc"])

    start().kill()
    copy_over(state, tmp_path / "backup")
    start().kill()
    copy_over(tmp_path / "backup", state)
    with pytest.raises(RuntimeError, match="put back from a copy"):
        start()


@pytest.mark.parametrize("put_back", ["every_file", "one_stripe", "without_truncating",
                                      "without_either_witness", "with_an_empty_witness"])
def test_a_later_copy_is_refused_in_a_new_ipc_namespace(cluster, state, start_device, tmp_path, put_back):
    def start():
        return start_device(cluster[0], SIZE, state=state, wrapper=["unshare", "--ipc"])

    device = start()
    device.write(b"a" * MIB)
    backup = tmp_path / "backup"
    wait_until(lambda: subprocess.run(["cp", "-aT", state, backup]).returncode == 0, "it is copied")
    device.write(b"b" * PAGE)
    device.kill()
    for file in backup.glob(a_changed_stripe(backup, state) if put_back == "one_stripe" else "*"):
        keep_length = ["conv=notrunc"] * (put_back == "without_truncating")
        subprocess.run(["dd", f"if={file}", f"of={state / file.name}", *keep_length], check=True)
    if put_back == "without_either_witness":
        (state / "witness").unlink()
    if put_back == "with_an_empty_witness":
        (state / "witness").write_bytes(b"")
    for _ in range(2):
        with pytest.raises(RuntimeError, match="put back from"):
            start()


@pytest.mark.parametrize("changed_by", ["this release", pytest.param("0.1.0", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 801: 0.1.0 leaves no trace of a trim outside the folder"))])
def test_a_copy_that_the_first_release_left_is_refused(cluster, state, start_device, tmp_path, changed_by):
    def start():
        return start_device(cluster[0], SIZE, state=state, wrapper=["unshare", "--ipc"])

    def kill_as_the_first_release(device):
        disk = cluster[0].directory / "disk"
        [note] = wait_until(lambda: list(disk.glob("volumes/*/witnessed")), "it has left its note")
        device.kill()
        for file in note, state / "origin", state / "witness":
            file.unlink()

    device = start()
    device.write(b"a" * MIB)
    kill_as_the_first_release(device)
    copy_over(state, tmp_path / "backup")
    device = start()
    assert device.connect().pread(MIB, 0) == b"a" * MIB
    device.connect().trim(PAGE, 0)
    if changed_by == "0.1.0":
        kill_as_the_first_release(device)
    else:
        wait_until(lambda: any(cluster[0].directory.glob("disk/volumes/*/witnessed")), "it has again")
        device.kill()
    cluster[0].pause()  # If it saw the folder gone, it would free the slabs, and the refusal be for that.
    shutil.rmtree(state)
    copy_over(tmp_path / "backup", state)
    cluster[0].resume()
    for _ in range(2):
        with pytest.raises(RuntimeError, match="put back from"):
            known_failure_if(start().connect().pread(PAGE, 0) == b"a" * PAGE)


def test_a_copy_is_accepted_only_if_no_page_has_changed(cluster, state, start_device):
    def read_files():
        return {file: file.read_bytes() for file in state.iterdir() if file.name != "origin"}

    def put_back(files):
        for file, contents in files.items():
            with file.open("r+b" if file.exists() else "wb") as same_inode:
                same_inode.write(contents)
                same_inode.truncate()

    chance, expected = random.Random(801), bytearray(MIB)
    start_device(cluster[0], MIB, state=state).kill()
    for _ in range(12):
        copy = read_files()
        device = start_device(cluster[0], MIB, state=state)
        client, before = device.connect(), bytes(expected)
        for at in chance.choices(range(0, 2 * PAGE, PAGE), k=chance.randrange(3)):
            expected[at:at + PAGE] = page = chance.choice([chance.randbytes(PAGE), bytes(PAGE)])
            client.pwrite(page, at) if any(page) else client.trim(PAGE, at)
        device.kill()
        latest = read_files()
        put_back(copy)
        try:
            device = start_device(cluster[0], MIB, state=state)
        except RuntimeError as refusal:
            assert "cannot use the volume" in str(refusal)
            for file in copy.keys() - latest.keys():
                file.unlink()
            put_back(latest)
            device = start_device(cluster[0], MIB, state=state)
        else:
            assert expected == before
        assert_same(device.read(), bytes(expected))
        device.kill()


def test_new_attributes_are_not_taken_for_a_copy(cluster, state, start_device):
    def start():
        return start_device(cluster[0], SIZE, state=state, wrapper=["unshare", "--ipc"])

    device = start()
    data = device.fill()
    device.kill()
    for file in state.iterdir():
        file.chmod(0o600)
        file.touch()
    assert_same(start().read(), data)


@pytest.mark.idle
def test_a_folder_that_has_been_away_is_refused_anywhere(cluster, state, start_device):
    device = start_device(cluster[0], SIZE, state=state)
    device.fill()
    device.kill()
    [marker] = state.glob("id-*")
    had_witness = has_witness(marker)
    elsewhere = move_away_until_freed(cluster, state)
    with pytest.raises(RuntimeError, match=f"copied or moved from {state}"):
        start_device(cluster[0], SIZE, state=elsewhere)
    wait_until(lambda: had_witness and not has_witness(marker), "its witness goes", seconds=PROMISED)
    with pytest.raises(RuntimeError, match="the agent has freed its slabs"):
        start_device(cluster[0], SIZE, state=elsewhere.rename(state))


@pytest.mark.idle
def test_a_volume_that_enrols_is_no_longer_reported_dead(cluster, state, start_device):
    device = start_device(cluster[0], SIZE, state=state)
    device.fill()
    device.kill()
    move_away_until_freed(cluster, state).rename(state)
    shutil.rmtree(cluster[0].directory / "disk" / "deaths")
    device = start_device(cluster[0], SIZE, state=state)
    data = device.fill()
    time.sleep(LONGER_THAN_A_REMINDER)
    assert_same(device.read(), data)
