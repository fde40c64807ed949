"""A volume with a state folder outlasts its process, and ends when that folder does."""

import os
import random
import shutil
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import nbd
import pytest

from harness import MIB, wait_until
from harness.checks import assert_same
from harness.program import BUILD, PAGE
from harness.reboot import PROMISED, cut_power, held_bytes

SIZE = 16 * MIB
WRITERS = 4
LONGER_THAN_CLEANUP = 6  # Seconds. An agent looks at its disk every 5.


def local_files(host):
    return list((host.directory / "disk" / "volumes").glob("*"))


def contents_of(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


def await_freeing(cluster):
    wait_until(lambda: held_bytes(cluster) == 0 and not local_files(cluster[0]),
               "the slabs are free, on donors and on local disk", seconds=PROMISED)


class Writer:
    """Writes and trims its own pages, and knows what each of them may hold."""

    def __init__(self, pages):
        self.allowed = {page: {0} for page in pages}
        self.pages = pages
        self.version = 0

    @staticmethod
    def stamp(page, version):
        return struct.pack("II", page, version) * (PAGE // 8) if version else bytes(PAGE)

    def work_until_cut_off(self, client):
        while True:
            first = random.randrange(len(self.pages))
            pages = self.pages[first:first + random.choice([1, 7, 64, 200])]
            self.version += 1
            version = 0 if random.random() < 0.2 else self.version
            for page in pages:
                self.allowed[page].add(version)
            try:
                if version:
                    client.pwrite(b"".join(self.stamp(page, version) for page in pages),
                                  pages[0] * PAGE)
                else:
                    client.trim(len(pages) * PAGE, pages[0] * PAGE)
            except nbd.Error:
                return
            self.allowed.update({page: {version} for page in pages})

    def check(self, data):
        """A request that was cut off may have happened or not, and must then stay that way."""
        for page in self.pages:
            found = data[page * PAGE:(page + 1) * PAGE]
            self.allowed[page] = {one for one in self.allowed[page] if self.stamp(page, one) == found}
            assert self.allowed[page], f"page {page} holds {struct.unpack('II', found[:8])}"


@pytest.mark.parametrize("hosts, lend, protection", [(4, "64M", "2"), (7, "64M", "4+2"), (3, "4M", "2")],
                         ids=["copies", "coded", "local_disk"])
def test_kills_under_load_lose_nothing(start_cluster, state, start_device, hosts, lend, protection):
    cluster = start_cluster(hosts=hosts, lend=lend, slab="1M")
    share = SIZE // PAGE // WRITERS
    writers = [Writer(range(i * share, (i + 1) * share)) for i in range(WRITERS)]
    device = start_device(cluster[0], SIZE, protection, state=state)
    for _ in range(20):
        threads = [threading.Thread(target=writer.work_until_cut_off, args=[device.connect()])
                   for writer in writers]
        for thread in threads:
            thread.start()
        time.sleep(random.uniform(0, 0.2))
        device.kill()
        for thread in threads:
            thread.join()
        device = start_device(cluster[0], SIZE, state=state)
        data = device.read()
        for writer in writers:
            writer.check(data)
    status = device.status()
    assert status["protection"] == protection and status["stored_bytes"] > SIZE / 4
    assert lend == "64M" or status["disk_bytes"] > 0
    assert len(cluster[0].status()["borrowers"]) == 1
    wait_until(lambda: held_bytes(cluster) == device.status()["leased_bytes"], "no slab has leaked")


@pytest.mark.threaded
@pytest.mark.parametrize("absence", ["killed", "paused"])
def test_a_revival_needs_no_agent(tight_cluster, state, start_device, absence):
    host = tight_cluster[0]
    device = start_device(host, SIZE, state=state)
    data = device.fill()
    os.kill(host.pid, signal.SIGKILL if absence == "killed" else signal.SIGSTOP)
    device.kill()
    device = start_device(host, SIZE, state=state)
    assert_same(device.read(), data)
    data = device.fill()
    host.restart()
    assert device.status()["stored_bytes"] == SIZE
    assert_same(device.read(), data)


@pytest.mark.idle
def test_a_dead_volume_is_kept_until_its_folder_is_deleted(tight_cluster, state, start_device):
    host = tight_cluster[0]
    device = start_device(host, SIZE, state=state)
    data = device.fill()
    assert 0 < device.status()["disk_bytes"] < SIZE
    device.kill()
    assert not host.status()["borrowers"][0]["responsive"]
    host.restart()
    time.sleep(LONGER_THAN_CLEANUP)
    device = start_device(host, SIZE, state=state)
    assert_same(device.read(), data)
    device.kill()
    shutil.rmtree(state)
    await_freeing(tight_cluster)
    assert host.status()["borrowers"] == []


@pytest.mark.idle
def test_a_new_volume_in_the_same_place_does_not_keep_the_old(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], SIZE, state=state)
    device.fill()
    device.kill()
    tight_cluster[0].kill()
    old_files = local_files(tight_cluster[0])
    shutil.rmtree(state)
    state.mkdir(0o700)
    tight_cluster[0].restart()
    assert_same(start_device(tight_cluster[0], SIZE, state=state).read(), bytes(SIZE))
    wait_until(lambda: held_bytes(tight_cluster) == 0 and not any(map(os.path.lexists, old_files)),
               "the old volume is freed", seconds=PROMISED)


@pytest.mark.idle
def test_a_running_volume_survives_its_folder(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], SIZE, state=state)
    data = device.fill()
    shutil.rmtree(state)
    tight_cluster[0].restart()
    time.sleep(LONGER_THAN_CLEANUP)
    assert local_files(tight_cluster[0])
    assert_same(device.read(), data)
    device.kill()
    await_freeing(tight_cluster)


def test_each_of_several_volumes_in_a_process_has_its_own_life(start_cluster, state, cleanup):
    cluster = start_cluster(hosts=3, lend="64M", slab="1M")
    folders = [state.with_name(str(i)) for i in range(4)]

    def start(expected_checks):
        process = cleanup.enter_context(subprocess.Popen(
            [BUILD / "programs" / "several_borrowers", cluster[0].socket, *folders],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cleanup.callback(process.kill)
        assert process.stdout.readline() == f"{expected_checks}\n"
        return process

    def listed():
        return sorted((one["name"], one["responsive"]) for one in cluster[0].status()["borrowers"])

    start(0).kill()
    process = start(4)
    wait_until(lambda: listed() == [(name, True) for name in "0123"], "each is listed once")
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "destroyed\n"
    shutil.rmtree(folders[0])
    wait_until(lambda: held_bytes(cluster) == 3 * 2 * MIB, "one is freed", seconds=PROMISED)
    assert listed() == [(name, False) for name in "123"]
    start(3)


def test_closing_leaves_nothing(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], SIZE, state=state)
    device.fill()
    tight_cluster[0].kill()
    device.process.terminate()
    assert device.process.wait() == 0
    assert contents_of(state) == {} and local_files(tight_cluster[0]) == []
    await_freeing(tight_cluster)


@pytest.mark.idle
def test_a_reboot_frees_it(tight_cluster, state, start_device):
    host = tight_cluster[0]
    host.ensure_hardware()
    device = start_device(host, SIZE, state=state)
    device.fill()
    cut_power(host, boot="earlier")
    device.kill()
    shutil.rmtree(state)
    host.restart()
    await_freeing(tight_cluster)


def test_unsound_state_is_refused_and_left_as_it_is(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], SIZE, state=state)
    data = device.fill()
    device.kill()
    sound = contents_of(state)
    for name, offset, complaint in [("terms", 8, "has version 3"), ("volume", 8, "has version 3"),
                                    ("terms", 40, "`terms` is damaged"),
                                    ("stripe-0", 999, "`stripe-0` is damaged")]:
        spoilt = bytearray(sound[name])
        spoilt[offset] ^= 2
        (state / name).write_bytes(spoilt)
        with pytest.raises(RuntimeError, match=complaint):
            start_device(tight_cluster[0], SIZE, state=state)
        assert contents_of(state) == {**sound, name: spoilt}
        (state / name).write_bytes(sound[name])
    assert_same(start_device(tight_cluster[0], SIZE, state=state).read(), data)


def test_a_folder_that_is_no_place_for_state_is_refused(tight_cluster, state, start_device):
    host = tight_cluster[0]
    with pytest.raises(RuntimeError, match="must be on a ramfs"):
        start_device(host, SIZE, state=host.directory / "state")
    state.mkdir(0o700)
    (state / "notes").write_text("mine")
    with pytest.raises(RuntimeError, match="cannot use the volume"):
        start_device(host, SIZE, state=state)
    assert contents_of(state) == {"notes": b"mine"}


@pytest.mark.idle
def test_a_paused_process_keeps_its_volume(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], SIZE, state=state)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    try:
        with pytest.raises(RuntimeError, match="another process is using"):
            start_device(tight_cluster[0], SIZE, state=state)
    finally:
        device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


def test_the_way_to_the_folder_may_go(tight_cluster, state, start_device):
    link = state.with_name("current")
    link.symlink_to(".")
    device = start_device(tight_cluster[0], SIZE, state=link / state.name)
    data = device.fill()
    link.unlink()
    device.kill()
    assert tight_cluster[0].status()["borrowers"] and all(map(Path.exists, local_files(tight_cluster[0])))
    assert_same(start_device(tight_cluster[0], SIZE, state=state).read(), data)


@pytest.mark.parametrize("displace", [shutil.copytree, shutil.move])
def test_a_folder_that_was_copied_or_moved_is_refused(tight_cluster, state, start_device, displace):
    device = start_device(tight_cluster[0], SIZE, state=state)
    data = device.fill()
    tight_cluster[0].kill()
    device.kill()
    other = displace(state, state.with_name("other"))
    with pytest.raises(RuntimeError, match=f"copied or moved from {state}"):
        start_device(tight_cluster[0], SIZE, state=other)
    if not state.exists():
        other.rename(state)
    assert_same(start_device(tight_cluster[0], SIZE, state=state).read(), data)


def test_a_revived_volume_has_metrics(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], SIZE, state=state)
    device.fill()
    device.kill()
    name = start_device(tight_cluster[0], SIZE, state=state).status()["name"]
    wait_until(lambda: f'"{name}"' in tight_cluster[0].metrics(), "it has series")


def test_the_secret_is_rotated_beside_a_dead_volume(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], SIZE, state=state)
    data = device.fill()
    device.kill()
    (tight_cluster.directory / "secret").write_text(os.urandom(32).hex())
    for host in tight_cluster.hosts:
        host.command("reload")
    assert_same(start_device(tight_cluster[0], SIZE, state=state).read(), data)


def test_a_revival_finds_slabs_whose_disks_were_missing_for_a_while(tight_cluster, state, start_device):
    """Bug 1011."""
    device = start_device(tight_cluster[0], MIB, state=state)
    data = device.fill()
    for donor in tight_cluster[1:]:
        donor.pause()
    for donor in tight_cluster[1:]:
        donor.kill()
        (donor.directory / "disk").rename(donor.directory / "unmounted")
        donor.restart()
    wait_until(lambda: device.status()["lost_bytes"] == MIB, "the pages seem lost")
    device.kill()
    for donor in tight_cluster[1:]:
        donor.kill()
        (donor.directory / "disk").rename(donor.directory / "empty")
        (donor.directory / "unmounted").rename(donor.directory / "disk")
        donor.restart(keep_slabs=True)
    assert_same(start_device(tight_cluster[0], MIB, state=state).read(), data)


def test_slabs_that_count_as_lost_are_taken_back_if_they_turn_up(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], MIB, state=state)
    data = device.fill()
    for donor in tight_cluster[1:]:
        donor.pause()
    for donor in tight_cluster[1:]:
        donor.kill()
        (donor.directory / "disk").rename(donor.directory / "unmounted")
        donor.restart()
    wait_until(lambda: device.status()["lost_bytes"] == MIB, "the pages seem lost")
    device.kill()
    for donor in tight_cluster[1:]:
        donor.kill()
    device = start_device(tight_cluster[0], MIB, state=state)
    wait_until(lambda: device.status()["lost_bytes"] == MIB, "they still do")
    for donor in tight_cluster[1:]:
        (donor.directory / "disk").rename(donor.directory / "empty")
        (donor.directory / "unmounted").rename(donor.directory / "disk")
        donor.restart(keep_slabs=True)
    wait_until(lambda: device.status()["lost_bytes"] == 0, "they are back")
    assert_same(device.read(), data)


def test_lost_pages_stay_lost_while_their_donors_are_away(tight_cluster, state, start_device):
    device = start_device(tight_cluster[0], MIB, state=state)
    device.fill()
    for donor in tight_cluster[1:]:
        donor.pause()
    for donor in tight_cluster[1:]:
        donor.restart()
    wait_until(lambda: device.status()["lost_bytes"] == MIB, "the pages are lost")
    for donor in tight_cluster[1:]:
        donor.kill()
    device.kill()
    device = start_device(tight_cluster[0], MIB, state=state)
    assert device.status()["lost_bytes"] == MIB
    with pytest.raises(nbd.Error, match="EIO"):
        device.read()
