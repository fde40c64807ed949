"""State that is old, or that the agent has given up, is refused before anything is served."""

import ctypes
import mmap
import random
import shutil
import subprocess
import time

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same
from harness.program import PAGE
from harness.reboot import PROMISED, held_bytes

SIZE = 4 * MIB
LONGER_THAN_A_REMINDER = 12  # Seconds, within which a release message is repeated.


def copy_over(source, target):
    subprocess.run(["cp", "-aT", source, target], check=True)


def a_changed_stripe(backup, state):
    """Not always the first: a write that is late goes to another."""
    return next(file.name for file in sorted(backup.glob("stripe-*"))
                if subprocess.run(["cmp", "-s", file, state / file.name]).returncode != 0)


def read_files(state):
    """All but those that tell a copy by themselves."""
    return {file: file.read_bytes() for file in state.iterdir() if file.name not in ("origin", "witness")}


def write_files(files):
    for file, contents in files.items():
        with file.open("r+b" if file.exists() else "wb") as same_inode:
            same_inode.write(contents)
            same_inode.truncate()


def wipe_witness(state):
    """Through a mapping, since it lies behind the end of its file."""
    with (state / "witness").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(mapped)) + len(mapped), 0, 64)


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


@pytest.mark.parametrize("witness", ["missing, as 0.1.0 leaves it", "wiped"])
def test_state_that_nothing_vouches_for_is_refused(cluster, state, start_device, witness):
    def start():
        return start_device(cluster[0], SIZE, state=state, wrapper=["unshare", "--ipc"])

    device = start()
    device.write(b"a" * MIB)
    device.kill()
    copy = read_files(state)
    device = start()
    device.connect().trim(PAGE, 0)
    device.kill()
    write_files(copy)
    if witness == "wiped":
        wipe_witness(state)
    else:
        (state / "origin").unlink()
        (state / "witness").unlink()
    before = sorted(state.iterdir())
    for _ in range(2):
        with pytest.raises(RuntimeError, match="put back from"):
            start()
    assert sorted(state.iterdir()) == before


def test_a_copy_is_accepted_only_if_no_page_has_changed(cluster, state, start_device):
    chance, expected = random.Random(801), bytearray(MIB)
    start_device(cluster[0], MIB, state=state).kill()
    for _ in range(12):
        copy = read_files(state)
        device = start_device(cluster[0], MIB, state=state)
        client, before = device.connect(), bytes(expected)
        for at in chance.choices(range(0, 2 * PAGE, PAGE), k=chance.randrange(3)):
            expected[at:at + PAGE] = page = chance.choice([chance.randbytes(PAGE), bytes(PAGE)])
            client.pwrite(page, at) if any(page) else client.trim(PAGE, at)
        device.kill()
        latest = read_files(state)
        write_files(copy)
        try:
            device = start_device(cluster[0], MIB, state=state)
        except RuntimeError as refusal:
            assert "cannot use the volume" in str(refusal)
            for file in copy.keys() - latest.keys():
                file.unlink()
            write_files(latest)
            device = start_device(cluster[0], MIB, state=state)
        else:
            assert expected == before
        assert_same(device.read(), bytes(expected))
        device.kill()


def test_a_copy_from_before_a_drain_is_refused_and_costs_no_page(start_cluster, state, start_device):
    cluster = start_cluster(hosts=5, lend="64M", slab="4M")
    for host in cluster[3:]:
        host.lend("0")
    device = start_device(cluster[0], SIZE, state=state)
    data = device.fill()
    device.kill()
    copy = read_files(state)
    device = start_device(cluster[0], SIZE, state=state)
    for old, new in zip(cluster[1:3], cluster[3:]):
        new.lend("64M")
        old.command("drain")
    device.kill()
    latest = read_files(state)
    write_files(copy)
    with pytest.raises(RuntimeError, match="cannot use the volume"):
        start_device(cluster[0], SIZE, state=state)
    for file in copy.keys() - latest.keys():
        file.unlink()
    write_files(latest)
    assert_same(start_device(cluster[0], SIZE, state=state).read(), data)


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
    elsewhere = move_away_until_freed(cluster, state)
    with pytest.raises(RuntimeError, match=f"copied or moved from {state}"):
        start_device(cluster[0], SIZE, state=elsewhere)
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
