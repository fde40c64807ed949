"""How far a volume counts on the copies on its own host's disk."""

import fcntl
import os
import struct
import subprocess
import time

import nbd
import pytest

from harness import MIB, PAGE, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if, needs_root
from harness.program import spillway

SIZE = 8 * MIB
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2


@pytest.fixture
def cluster(start_cluster):
    """Only host 1 lends at first, so local disk holds the second copy."""
    hosts = start_cluster(hosts=4, lend=0, slab="1M")
    hosts[1].lend("64M")
    return hosts


def fail_disk(host):
    folder = os.open(host.directory / "mount", os.O_RDONLY)
    fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(folder)


def test_a_copy_there_may_not_stand_in_for_a_donors(cluster):
    host = cluster[0]
    host.kill()
    host.configure(disk_copy=True)
    refusal = spillway("agent", "--config", host.config, check=False, timeout=20)
    assert refusal.returncode != 0
    assert "disk_copy" in refusal.stderr and "Leave it out" in refusal.stderr
    host.configure(disk_copy=None)
    host.restart()


@needs_root
def test_one_failed_write_has_every_copy_there_tried(cluster, start_device, freezable_disk):
    freezable_disk(cluster[0])
    device = start_device(cluster[0], SIZE + MIB // 2)
    data = device.fill()
    fail_disk(cluster[0])
    client = device.connect()
    client.aio_pwrite(data[:PAGE], 0)
    wait_until(lambda: "local disk failed" in device.log.read_text(), "the volume has noticed")
    wait_until(lambda: (now := device.status())["degraded_bytes"] == now["disk_bytes"] > 0,
               "every page with a copy on that disk counts as degraded")
    cluster[1].reclaim()
    for host in cluster[2:]:
        host.lend("64M")
    assert_same(device.read(), data)


@needs_root
def test_a_write_that_hangs_there_holds_up_no_drain(cluster, start_device, freezable_disk):
    freeze = freezable_disk(cluster[0])
    device = start_device(cluster[0], MIB // 2)
    data = device.fill()
    freeze()
    sent = device.status()["sent_bytes"]
    client = device.connect()
    client.aio_pwrite(data[:4 * PAGE], 0)
    wait_until(lambda: device.status()["sent_bytes"] >= sent + 4 * PAGE, "the write has begun")
    for host in cluster[2:]:
        host.lend("64M")
    cluster[1].command("drain", "--timeout", "20")
    assert_same(device.read(), data)


@needs_root
def test_a_write_that_hangs_there_holds_up_no_revival(cluster, state, start_device, freezable_disk):
    freeze = freezable_disk(cluster[0])
    hung = start_device(cluster[0], MIB // 2, state=state)
    data = hung.fill()
    freeze()
    client = hung.connect()
    client.aio_pwrite(data[:4 * PAGE], 0)
    wait_until(lambda: "local disk does not answer" in hung.log.read_text(), "the write hangs")
    hung.process.kill()
    device = start_device(cluster[0], MIB // 2, state=state)
    try:
        assert_same(device.read(), data)
        with pytest.raises(RuntimeError, match="another process is using"):
            start_device(cluster[0], MIB // 2, state=state)
    finally:
        device.kill()  # Closing would wait for the disk.
    assert hung.process.poll() is None


@needs_root
@pytest.mark.parametrize("limit", ["32M", pytest.param("1G", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 1151: a worker waits for the disk to take a spare slab back"))])
def test_an_upgrade_reads_from_a_frozen_disk(cluster, state, start_device, freezable_disk, limit):
    cluster[0].configure(disk_limit=limit)
    freeze = freezable_disk(cluster[0])
    for donor in cluster[1:]:
        donor.lend("0")
    device = start_device(cluster[0], 32 * MIB, state=state)  # A slab for each worker.
    data = device.fill()
    time.sleep(1)  # It takes a spare slab, if it may.
    device.kill()
    [link] = cluster[0].directory.glob("mount/volumes/*/state")
    subprocess.run(["chattr", "-a", link.parent], check=True)  # As an earlier version leaves it.
    link.unlink()
    freeze()
    device = start_device(cluster[0], 32 * MIB, state=state)
    try:
        client, found = device.connect(), nbd.Buffer(len(data))
        read = client.aio_pread(found, 0)
        try:
            wait_until(lambda: any(client.poll(1) and client.aio_command_completed(read) for _ in range(100)),
                       "every slab is read")
        except TimeoutError:
            known_failure_if(limit != "32M")
            raise
        assert_same(found.to_bytearray(), data)
    finally:
        subprocess.run(["fsfreeze", "-u", cluster[0].directory / "mount"], check=True)


@needs_root
@pytest.mark.xfail(raises=KnownFailure, reason="bug 843: the hung process is out of sight")
def test_nor_one_in_another_pid_namespace(cluster, state, start_device, freezable_disk):
    freeze = freezable_disk(cluster[0])
    hung = start_device(cluster[0], MIB // 2, state=state)
    data = hung.fill()
    freeze()
    client = hung.connect()
    client.aio_pwrite(data[:4 * PAGE], 0)
    wait_until(lambda: "local disk does not answer" in hung.log.read_text(), "the write hangs")
    hung.process.kill()
    try:
        device = start_device(cluster[0], MIB // 2, state=state,
                              wrapper=["unshare", "--pid", "--kill-child", "--mount-proc"])
    except RuntimeError as refusal:
        known_failure_if("another process is using" in str(refusal))
        raise
    try:
        assert_same(device.read(), data)
    finally:
        device.kill()


@needs_root
@pytest.mark.parametrize("trouble", ["frozen", "failed"])
def test_a_volume_leaves_a_bad_disk_for_a_sound_one(cluster, state, start_device, freezable_disk, trouble):
    host = cluster[0]
    freeze = freezable_disk(host)
    cluster[1].lend("0")
    device = start_device(host, SIZE, state=state)
    try:
        device.write(b"a" * 2 * MIB)
        device.connect().trim(MIB, 0)
        host.kill()
        freeze() if trouble == "frozen" else fail_disk(host)
        host.configure(disk_directory=str(host.directory / "sound"))
        host.restart()
        wait_until(lambda: any(host.directory.glob("sound/volumes/*/state")), "it has a folder there")
        client, data = device.connect(), os.urandom(SIZE)
        write = client.aio_pwrite(data, 0)
        wait_until(lambda: any(client.poll(1) and client.aio_command_completed(write) for _ in range(100)),
                   "the sound disk takes writes")
        device.kill()
        device = start_device(host, SIZE, state=state)
        assert_same(device.read(), data)
    finally:
        device.process.kill()  # Closing could wait for the old disk.
        subprocess.run(["chattr", "-f", "-a", *host.directory.glob("sound/volumes/*/")])
