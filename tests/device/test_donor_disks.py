"""What a donor's disk keeps through a restart, and what its limits and troubles may cost."""

import fcntl
import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import time

import pytest

from harness import MIB, PAGE, wait_until
from harness.checks import assert_same, needs_root

SIZE = 8 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3, lend="64M", slab="4M")


def slab_folder(host):
    [folder] = (host.directory / "disk").glob("slabs-*")
    return folder


def wait_until_whole(cluster, device):
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole")
    wait_until(lambda: all(host.status()["parked_bytes"] == 0 for host in cluster.serving()),
               "nothing is parked")


@pytest.mark.threaded
@pytest.mark.parametrize("changed", [None, "slab", "rack", "host"])
def test_every_holder_may_be_killed_and_restarted_at_once(cluster, start_device, changed):
    device = start_device(cluster[0], SIZE)
    device.fill()
    data = device.fill()
    for host in cluster[1:]:
        host.kill()
    for host in cluster[1:]:
        if changed:
            host.configure(**{changed: "1M" if changed == "slab" else f"once-{host}"})
        host.restart(keep_slabs=True)
    assert_same(device.read(), data)
    wait_until_whole(cluster, device)
    cluster[1].restart()
    assert_same(device.read(), data)


def save_everything(host, device):
    """Has the donor park its slabs, and then take them back into memory."""
    device.process.send_signal(signal.SIGSTOP)
    host.command("reclaim", "1T", check=False)
    wait_until(lambda: host.lent_bytes() == 0, "all is parked")
    host.lend("64M")
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: host.status()["parked_bytes"] == 0, "nothing is parked")


def test_a_donor_with_unsaved_pages_keeps_what_it_has_gathered_and_parked(start_cluster,
                                                                          start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M", unsaved_limit="64M")
    device = start_device(cluster[0], SIZE)
    for _ in range(4):
        data = device.fill()
        for host in cluster[1:]:
            save_everything(host, device)
    device.process.send_signal(signal.SIGSTOP)
    for host in cluster[1:]:
        host.reclaim()
        os.kill(host.pid, signal.SIGTERM)
        wait_until(lambda: not host.serving, "it has stopped")
        host.restart(keep_slabs=True)
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


def tell_to_stop(hosts):
    for host in hosts:
        assert host.status()["unsaved_bytes"] > 0
        os.kill(host.pid, signal.SIGTERM)


@pytest.mark.parametrize("settings", [{"unsaved_limit": "64M"}, {"park_limit": 0}],
                         ids=["unsaved", "no_disks"])
def test_all_holders_of_unsaved_pages_may_stop_at_once(start_cluster, start_device, settings):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M", **settings)
    device = start_device(cluster[0], SIZE)
    for _ in range(2):
        data = device.fill()
        device.process.send_signal(signal.SIGSTOP)
        tell_to_stop(cluster[1:])
        for host in cluster[1:]:
            wait_until(lambda: not host.serving, "it has stopped")
            host.restart(keep_slabs=True)
        device.process.send_signal(signal.SIGCONT)
        assert_same(device.read(), data)
        wait_until_whole(cluster, device)


def test_a_donor_that_cannot_save_stops_once_the_pages_have_moved(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="64M", slab="4M", park_limit=0, disk_limit=0)
    cluster[0].configure(disk_limit="64M")
    cluster[0].restart()
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    tell_to_stop(cluster[1:])
    wait_until(lambda: all("stopping" in host.log.read_text() for host in cluster[1:]), "they know")
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: not any(host.serving for host in cluster[1:]), "they have stopped")
    for host in cluster[1:]:
        host.restart()
    assert_same(device.read(), data)


@pytest.mark.sanitized
@pytest.mark.parametrize("harm", ["old", "scrambled", "noise", "cut short", "foreign"])
def test_a_bad_disk_counts_for_nothing(cluster, start_device, harm):
    device = start_device(cluster[0], SIZE)
    device.fill()
    folder, copy = slab_folder(cluster[1]), cluster.directory / "copy"
    shutil.copytree(slab_folder(cluster[2 if harm == "foreign" else 1]), copy)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    cluster[1].wipe()
    copy.rename(folder)
    for path in folder.iterdir():
        with path.open("r+b") as file:
            size = path.stat().st_size
            if harm == "cut short":
                file.truncate(size // 2 + 1)
            elif harm in ("scrambled", "noise"):
                file.seek(PAGE if harm == "scrambled" else 100)
                file.write(os.urandom(size - PAGE))
    cluster[1].restart(keep_slabs=True)
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole")
    cluster[2].restart()
    assert_same(device.read(), data)


def test_a_drained_host_restarts_empty(cluster, start_device):
    start_device(cluster[0], SIZE).fill()
    cluster[1].command("drain")
    cluster[1].restart(keep_slabs=True)
    assert "has kept" not in cluster[1].log.read_text()


def test_a_limit_on_the_size_of_files_kills_nobody(cluster, start_device):
    limited = ["prlimit", f"--fsize={5 * MIB}", "--"]
    cluster[1].restart(limited)
    cluster[2].lend(0)
    device = start_device(cluster[0], 2 * SIZE, wrapper=limited)
    data = device.fill()
    assert device.status()["disk_bytes"] > 0 and cluster[1].lent_bytes() > 0
    cluster[1].kill()
    assert_same(device.read(), data)


def test_connections_leave_an_agent_the_descriptors_for_a_reclaim(cleanup, cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    resource.prlimit(cluster[1].pid, resource.RLIMIT_NOFILE, (80, 80))
    ip, port = cluster[1].status()["listen"].split(":")
    for _ in range(100):
        cleanup.enter_context(socket.create_connection((ip, int(port))))
    cluster[1].command("reclaim", "1T", timeout=5)
    assert_same(device.read(), data)


@needs_root
def test_a_hung_disk_stops_neither_the_agent_nor_its_reclaim(cluster, start_device, freezable_disk):
    freeze = freezable_disk(cluster[1])
    device, other = start_device(cluster[0], SIZE), start_device(cluster[0], MIB)
    data = device.fill()
    leases = cluster[1].status()["leases_granted"]
    freeze()
    other.fill()
    assert cluster[1].status()["leases_granted"] > leases
    start = time.monotonic()
    cluster[1].reclaim()
    assert time.monotonic() - start < 5
    assert cluster[1].status()["dropped_bytes"] == 0
    assert_same(device.read(), data)


@needs_root
def test_slabs_released_while_the_disk_hung_do_not_come_back(cluster, start_device, freezable_disk):
    freeze = freezable_disk(cluster[1])
    device = start_device(cluster[0], SIZE)
    device.fill()
    freeze()
    device.kill()
    wait_until(lambda: cluster[1].lent_bytes() == 0, "the slabs are released")
    copy = cluster[1].directory / "copy"  # What a kill would leave just now.
    shutil.copytree(cluster[1].directory / "mount", copy)
    os.kill(cluster[1].pid, signal.SIGKILL)
    subprocess.run(["fsfreeze", "-u", cluster[1].directory / "mount"], check=True)
    cluster[1].configure(disk_directory=str(copy))
    cluster[1].restart()
    wait_until(lambda: cluster[1].status()["parked_bytes"] == 0, "nothing is parked", seconds=3)


@needs_root
def test_a_donor_that_started_on_a_read_only_disk_lends_once_it_is_mended(cluster, start_device,
                                                                          freezable_disk):
    freezable_disk(cluster[1])
    device = start_device(cluster[0], 4 * SIZE)
    data = device.fill()
    cluster[1].kill()
    mount = cluster[1].directory / "mount"
    wait_until(lambda: subprocess.run(["mount", "-o", "remount,ro", mount]).returncode == 0,
               "the disk is read-only")
    cluster[1].restart(keep_slabs=True)
    subprocess.run(["mount", "-o", "remount,rw", mount], check=True)
    wait_until_whole(cluster, device)
    wait_until(lambda: device.status()["disk_bytes"] == 0, "both copies are on donors")
    assert_same(device.read(), data)


def test_an_agent_serves_its_host_while_it_reads_its_slabs(cluster, start_device):
    def stall_opens(file):
        try:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
            return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK) == 0
        except BlockingIOError:
            return False

    device = start_device(cluster[0], SIZE)
    data = device.fill()
    cluster[1].kill()
    cluster[2].wipe()
    with open(next(slab_folder(cluster[1]).iterdir())) as file:
        wait_until(lambda: stall_opens(file), "the last agent has let go")
        began = time.monotonic()
        cluster[1].restart(keep_slabs=True)
        assert time.monotonic() - began < 20
        assert cluster[1].command("drain", "--timeout", "1", check=False).returncode != 0
    assert_same(device.read(), data)


@needs_root
def test_a_hung_file_system_under_the_socket_stops_no_reclaim(cluster, start_device, freezable_disk):
    host = cluster[1]
    freeze = freezable_disk(host)
    host.socket = host.directory / "mount" / "agent.sock"
    host.configure(socket=str(host.socket))
    host.restart()
    device, own = start_device(cluster[0], SIZE), start_device(host, MIB)
    data = device.fill()
    own.fill()
    freeze()
    own.kill()
    wait_until(lambda: not json.loads(host.command("status", "--json", timeout=10).stdout)["borrowers"],
               "its death is noticed")
    host.command("reclaim", "1T", timeout=10)
    assert_same(device.read(), data)


@needs_root
def test_a_borrowers_hung_disk_stops_no_read_from_a_donor(cluster, start_device, freezable_disk):
    freeze = freezable_disk(cluster[0])
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    freeze()
    cluster[2].kill()
    wait_until(lambda: "refuses connections" in device.log.read_text(), "the repair has begun")
    assert device.status()["degraded_bytes"] > 0
    assert_same(device.read(), data)


@needs_root
def test_a_hung_disk_keeps_nobody_from_hearing_of_new_peers(cluster, freezable_disk):
    host, names = cluster[0], cluster.directory / "hosts"
    addresses = [each.status()["listen"].split(":") for each in cluster.hosts]
    names.write_text(f"{addresses[0][0]} spillway.test\n")
    freeze = freezable_disk(host)
    host.configure(peers=[], dns=f"spillway.test:{addresses[0][1]}", dns_interval_seconds=1)
    host.restart(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', names])
    freeze()
    names.write_text("".join(f"{ip} spillway.test\n" for ip, _ in addresses))
    wait_until(lambda: host.status()["peers"] == len(addresses), "it has heard", seconds=15)
    host.configure(dns_interval_seconds=2)
    host.command("reload", timeout=15)


@needs_root
def test_a_reclaim_loses_nothing_on_full_copy_on_write_disks(cleanup, cluster, start_device):
    for host in cluster[1:]:
        image, mount = host.directory / "image", host.directory / "mount"
        mount.mkdir()
        subprocess.run(["truncate", "--size=160M", image], check=True)
        subprocess.run(["mkfs.btrfs", "-q", image], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, mount], check=True)
        cleanup.callback(subprocess.run, ["umount", "-l", mount])
        host.configure(disk_directory=str(mount), shared_disk=False)
        host.restart()
    device = start_device(cluster[0], SIZE)
    for _ in range(3):
        device.fill()
    for host in cluster[1:]:  # From now on, a block that is written again needs new room.
        mount = host.directory / "mount"
        subprocess.run(["btrfs", "-q", "subvolume", "snapshot", mount, mount / "old"], check=True)
        subprocess.run(["dd", "if=/dev/zero", f"of={mount}/junk", "bs=64k", "oflag=direct"],
                       stderr=subprocess.DEVNULL)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    for host in cluster[1:]:
        host.reclaim()
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


def test_files_that_are_restored_after_the_start_keep_no_donor_from_lending(cluster, start_device, tmp_path):
    first = start_device(cluster[0], 4 * SIZE)
    first.fill()
    folder = slab_folder(cluster[1])
    shutil.copytree(folder, tmp_path / "backup")
    first.kill()
    wait_until(lambda: cluster.lent_bytes() == 0, "the slabs are free")
    cluster[1].restart()
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "both copies are on donors")
    for host in cluster[1:]:
        host.kill()
    cluster[1].restart(keep_slabs=True)
    assert_same(device.read(), data)


@pytest.mark.parametrize("unsaved_limit", [0, "64M"])
def test_an_earlier_build_would_find_files_that_came_late(cleanup, start_cluster, start_device, tmp_path,
                                                          unsaved_limit):
    def wait_until_saved(device):
        wait_until(lambda: device.status()["disk_bytes"] == 0, "both copies are on donors")
        while cluster[1].status()["unsaved_bytes"] != 0:
            save_everything(cluster[1], device)

    cluster = start_cluster(hosts=3, lend="64M", slab="1M", unsaved_limit=unsaved_limit)
    first = start_device(cluster[0], SIZE)
    first_data = first.fill()
    wait_until_saved(first)
    first.process.send_signal(signal.SIGSTOP)
    cleanup.callback(first.process.send_signal, signal.SIGCONT)
    folder = slab_folder(cluster[1])
    cluster[1].kill()
    cluster[2].wipe()
    shutil.copytree(folder, tmp_path / "backup")
    for host in cluster[1:]:
        host.restart()
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    gone = start_device(cluster[0], SIZE)
    gone.fill()
    gone.kill()
    wait_until(lambda: cluster[1].lent_bytes() == 0, "places have been taken and cleared")
    second = start_device(cluster[0], SIZE)
    for _ in range(3):
        second_data = second.fill()
        wait_until_saved(second)
    assert all(int(path.suffix[1:]) < 8 for path in folder.iterdir())  # It reads no others.
    second.process.send_signal(signal.SIGSTOP)
    cleanup.callback(second.process.send_signal, signal.SIGCONT)
    cluster[2].kill()
    cluster[1].reclaim()
    os.kill(cluster[1].pid, signal.SIGTERM)
    wait_until(lambda: not cluster[1].serving, "it has stopped")
    cluster[1].restart(keep_slabs=True)
    for device, data in (first, first_data), (second, second_data):
        device.process.send_signal(signal.SIGCONT)
        assert_same(device.read(), data)


def test_nothing_is_added_to_a_file_that_is_still_being_restored(cleanup, cluster, start_device):
    files = [cleanup.enter_context(open(slab_folder(cluster[1]) / f"{4 * MIB}.{number}", "wb"))
             for number in range(8)]
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    for file in files:
        assert os.fstat(file.fileno()).st_size == 0
        file.close()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "both copies are on donors", seconds=60)
    assert_same(device.read(), data)
