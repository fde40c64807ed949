"""Where pages go, how much room they take, and when it is given back."""

import os
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from harness import MIB, process, wait_until
from harness.checks import assert_same

SLAB = 4 * MIB
FREED_WITHIN_SECONDS = 30


def test_copies_lie_in_distinct_racks_and_never_at_home(start_cluster, start_device):
    cluster = start_cluster(hosts=9, racks=3, slab=SLAB)
    device = start_device(cluster[0], 64 * MIB)
    data = device.fill()
    assert cluster[0].lent_bytes() == 0
    doomed = [host for host in cluster[1:] if host.rack == cluster.fullest_donor().rack]
    for host in doomed:
        host.pause()
    for host in doomed:
        host.kill()
    assert_same(device.read(), data)


@pytest.mark.threaded
def test_a_volume_four_times_the_pool_reads_back_and_leaves_the_disk(start_cluster, start_device):
    cluster = start_cluster(hosts=4, lend="8M", slab=SLAB)
    device = start_device(cluster[0], 4 * 4 * 8 * MIB)
    data = device.fill()
    assert device.status()["disk_bytes"] >= device.size - 3 * 8 * MIB
    assert_same(device.read(), data)
    for host in cluster.hosts:
        host.lend("256M")
    wait_until(lambda: device.status()["disk_bytes"] == 0, "the pages have left the disk", 60)
    assert_same(device.read(), data)


def test_with_too_few_hosts_the_disk_holds_a_copy(start_cluster, start_device):
    cluster = start_cluster(hosts=2, slab=SLAB)
    device = start_device(cluster[0], 16 * MIB)
    data = device.fill()
    cluster[1].kill()
    assert_same(device.read(), data)


def test_with_the_disk_full_too_writers_wait_and_the_log_says_why(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="8M", slab=SLAB, disk_limit="8M")
    device = start_device(cluster[0], 64 * MIB)
    data = os.urandom(device.size)
    source = cluster.directory / "source"
    source.write_bytes(data)
    device.write(data[:MIB])
    with subprocess.Popen(["nbdcopy", "--synchronous", source, device.uri]) as writer:
        try:
            wait_until(lambda: "wait" in device.log.read_text(), "the log explains")
            assert writer.poll() is None
            assert_same(device.connect().pread(MIB, 0), data[:MIB])
            for host in cluster.hosts:
                host.lend("256M")
            assert writer.wait(60) == 0
        finally:
            writer.kill()
    assert_same(device.read(), data)


def test_twenty_random_overwrites_leave_little_waste(cluster, start_device):
    size, copies, open_slabs = 64 * MIB, 2, 4
    device = start_device(cluster[0], size)
    device.fill()
    subprocess.run(device.fio("--rw=randwrite", "--bs=4k", "--iodepth=64", "--norandommap",
                              f"--io_size={20 * size}"), check=True, capture_output=True)
    assert cluster.lent_bytes() <= 1.5 * copies * size + open_slabs * SLAB
    assert device.status()["disk_bytes"] == 0


@pytest.mark.threaded
def test_trimming_most_pages_gives_slabs_back(cluster, start_device):
    size, kept, stride = 64 * MIB, 8192, 65536
    device = start_device(cluster[0], size)
    data = bytearray(device.fill())
    client = device.connect()
    for at in range(0, size, stride):
        client.trim(stride - kept, at + kept)
        data[at + kept:at + stride] = bytes(stride - kept)
    live = size // stride * kept
    wait_until(lambda: cluster.lent_bytes() <= 1.5 * 2 * live + 4 * SLAB, "slabs are compacted")
    assert_same(device.read(), data)


def test_zeros_take_room_only_if_the_client_forbids_a_hole(cluster, start_device):
    device = start_device(cluster[0], 16 * MIB)
    device.write(b"x" * MIB)
    client = device.connect()
    client.zero(8 * MIB - 200, 100, nbd.CMD_FLAG_NO_HOLE)
    assert_same(device.read(), b"x" * 100 + bytes(device.size - 100))
    wait_until(lambda: device.status()["stored_bytes"] == 8 * MIB, "the zeros are stored")
    client.zero(8 * MIB, 0)
    wait_until(lambda: device.status()["stored_bytes"] == 0, "the pages are freed")


@pytest.mark.parametrize("ending", ["terminated", "killed", "killed with its agent"])
def test_a_dead_device_leaves_no_slab(cluster, start_device, ending):
    donors = cluster[1:]
    idle = sum(process.resident_bytes(donor.pid) for donor in donors)
    device = start_device(cluster[0], 64 * MIB)
    device.fill()
    assert cluster.lent_bytes() >= 2 * device.size
    if ending == "killed with its agent":
        cluster[0].kill()
    if ending == "terminated":
        device.process.terminate()
        assert device.process.wait() == 0
        assert not device.socket.exists()
    device.kill()
    wait_until(lambda: cluster.lent_bytes() == 0
               and sum(process.resident_bytes(donor.pid) for donor in donors) < idle + 16 * MIB,
               "the OS has every slab back", FREED_WITHIN_SECONDS, interval=0.2)
    if ending != "killed with its agent":
        assert sum(donor.status()["parked_bytes"] for donor in donors) == 0
        assert cluster[0].status()["borrowers"] == []


def test_reclaim_takes_what_is_asked_and_lowers_the_offer(cluster, start_device):
    device = start_device(cluster[0], 128 * MIB)
    data = device.fill()
    donor = cluster.fullest_donor()
    lent, resident = donor.lent_bytes(), process.resident_bytes(donor.pid)
    donor.reclaim("32M")
    assert process.resident_bytes(donor.pid) <= resident - 32 * MIB + 2 * SLAB
    status = donor.status()
    assert status["lent_bytes"] <= status["offer_bytes"] == lent - 32 * MIB
    donor.reclaim("1T")
    device.write(data)
    assert donor.lent_bytes() == 0
    assert_same(device.read(), data)


def test_metadata_is_under_a_hundredth_of_the_data(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="2G")
    device = start_device(cluster[0], 1280 * MIB)
    chunk = os.urandom(256 * MIB)
    device.write(chunk)
    before = process.resident_bytes(device.process.pid)
    for at in range(len(chunk), device.size, len(chunk)):
        device.write(chunk, at)
    assert process.resident_bytes(device.process.pid) - before <= (device.size - len(chunk)) / 100


def is_still_mapping_slabs(host):
    return any("(slab-memory) S" not in stat and "(slab-memory)" in stat
               for stat in map(Path.read_text, Path(f"/proc/{host.pid}/task").glob("*/stat")))


@pytest.mark.alone
def test_idle_processes_use_under_a_hundredth_of_a_core(cluster, start_device):
    device = start_device(cluster[0], 16 * MIB)
    device.fill()
    wait_until(lambda: not any(map(is_still_mapping_slabs, cluster.hosts)), "the donors are idle", 5)
    pids = [device.process.pid, *(host.pid for host in cluster.hosts)]
    seconds = 5
    before = [process.cpu_seconds(pid) for pid in pids]
    time.sleep(seconds)
    for pid, start in zip(pids, before):
        assert process.cpu_seconds(pid) - start < seconds / 100
