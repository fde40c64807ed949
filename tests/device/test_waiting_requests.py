"""Requests that wait, for room or for donors, keep no other client from the device."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import MIB, PAGE, process, wait_until
from harness.checks import KnownFailure, known_failure_if

pytestmark = pytest.mark.sanitized


def poll_until(client, condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline, "a request is not answered"
        client.poll(100)


def finishes(client, cookie):
    poll_until(client, lambda: client.aio_command_completed(cookie))


def start_write(client, data, offset):
    return client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset)


def read(client, size, offset):
    buffer = nbd.Buffer(size)
    finishes(client, client.aio_pread(buffer, offset))
    return bytes(buffer.to_bytearray())


@pytest.fixture
def full(start_cluster, start_device):
    """A device whose first 2 MiB take all the room that there is, and what they hold."""
    cluster = start_cluster(hosts=3, lend="2M", slab="1M", disk_limit=0)
    device = start_device(cluster[0], 8 * MIB)
    data = b"kept" * (2 * MIB // 4)
    device.write(data)
    return device, data


def test_clients_that_gave_up_on_their_writes_lock_nobody_out(full):
    device, data = full
    for attempt in range(200):
        start_write(device.connect(), b"x" * PAGE, 4 * MIB + attempt * PAGE)
    assert read(device.connect(), len(data), 0) == data


def test_a_departed_clients_write_hides_no_page_and_blocks_no_trim(full):
    device, data = full
    start_write(device.connect(), b"x" * PAGE, 0)
    wait_until(lambda: device.status()["waiting_for_room"], "the write waits")
    client = device.connect()
    assert read(client, len(data), 0) == data

    start_write(device.connect(), b"x" * PAGE, 0)
    wait_until(lambda: device.status()["waiting_for_room"], "the next write waits")
    finishes(client, client.aio_trim(device.size, 0))
    finishes(client, start_write(client, b"y" * PAGE, 0))
    assert read(client, 2 * PAGE, 0) == b"y" * PAGE + bytes(PAGE)


def test_reads_that_wait_for_dead_donors_block_neither_the_rest_nor_a_rewrite(
        start_cluster, start_device):
    cluster = start_cluster(hosts=5, lend=0, slab="1M")
    doomed, others = cluster[1:3], cluster[3:]
    for host in doomed:
        host.lend("64M")
    device = start_device(cluster[0], 2 * MIB)
    device.write(b"a" * MIB)
    for host in doomed:
        host.pause()
    for host in doomed:
        host.kill()
    for host in others:
        host.lend("64M")
    device.write(b"b" * MIB, MIB)

    waiter, client = device.connect(), device.connect()
    for page in range(100):
        waiter.aio_pread(nbd.Buffer(PAGE), page * PAGE)
    assert read(client, MIB, MIB) == b"b" * MIB
    del waiter
    finishes(client, start_write(client, b"c" * PAGE, 0))
    assert read(client, PAGE, 0) == b"c" * PAGE


@pytest.mark.parametrize("count, size", [(40, MIB), (1000, PAGE)])
def test_reads_and_trims_pass_their_own_clients_waiting_writes(start_cluster, start_device, count, size):
    cluster = start_cluster(hosts=3, lend="48M", slab="1M", disk_limit=0, reserve_percent=0)
    device = start_device(cluster[0], 128 * MIB)
    device.write(b"k" * 48 * MIB)
    client = device.connect()
    writes = [start_write(client, b"x" * size, 64 * MIB + i * size) for i in range(count)]
    assert read(client, PAGE, MIB) == b"k" * PAGE
    finishes(client, client.aio_trim(48 * MIB, 0))
    poll_until(client, lambda: client.aio_in_flight() == 0)
    assert all(map(client.aio_command_completed, writes))
    assert device.read()[64 * MIB:].rstrip(b"\0") == b"x" * count * size


def test_a_client_may_go_on_sending_while_room_returns(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend=0, disk_limit=0)
    device = start_device(cluster[0], 128 * MIB)
    first, second = device.connect(), device.connect()
    for offset in range(0, 64 * MIB, MIB):
        start_write(first, b"x" * MIB, offset)
    poll_until(first, lambda: first.aio_get_direction() == nbd.AIO_DIRECTION_READ)
    offsets = iter(range(64 * MIB, device.size, PAGE))
    writes = [start_write(second, b"y" * PAGE, next(offsets)) for _ in range(500)]
    poll_until(second, lambda: second.aio_get_direction() == nbd.AIO_DIRECTION_READ)
    with ThreadPoolExecutor() as pool:
        pool.map(lambda donor: donor.lend("256M"), cluster[1:])
        while second.aio_in_flight() == len(writes):
            writes.append(start_write(second, b"y" * PAGE, next(offsets)))
            second.poll(2)
    for write in writes:
        finishes(second, write)


def start_large_writes(client, count):
    payload = nbd.Buffer.from_bytearray(bytearray(b"x" * 4 * MIB))
    return [client.aio_pwrite(payload, 4 * MIB) for _ in range(count)]


def test_a_read_passes_as_many_writes_as_are_kept(full):
    device, data = full
    client = device.connect()
    writes = start_large_writes(client, 64)
    assert read(client, PAGE, 0) == data[:PAGE]
    assert not any(map(client.aio_command_completed, writes))


@pytest.mark.idle
def test_writes_that_are_too_many_to_keep_wait_and_none_fails(start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="2M", slab="1M", disk_limit=0)
    device = start_device(cluster[0], 32 * MIB)
    device.write(b"k" * 2 * MIB)
    client = device.connect()
    writes = [start_write(client, b"x" * PAGE, 2 * MIB + i * PAGE) for i in range(5000)]
    end = time.monotonic() + 7
    poll_until(client, lambda: time.monotonic() > end)
    assert client.aio_in_flight() == len(writes)
    for donor in cluster[1:]:
        donor.lend("64M")
    for write in writes:
        finishes(client, write)
    assert device.read().rstrip(b"\0") == b"k" * 2 * MIB + b"x" * PAGE * len(writes)


@pytest.mark.idle
@pytest.mark.xfail(reason="bug 346: it could pass them only if they were refused", raises=KnownFailure)
def test_a_read_passes_writes_that_are_too_many_to_keep(full):
    device, data = full
    before = process.resident_bytes(device.process.pid)
    client = device.connect()
    writes = start_large_writes(client, 200)
    behind_them = client.aio_pread(nbd.Buffer(PAGE), 0)
    end = time.monotonic() + 7
    poll_until(client, lambda: time.monotonic() > end)
    assert not any(map(client.aio_command_completed, writes))
    assert process.resident_bytes(device.process.pid) - before < 400 * MIB
    assert read(device.connect(), PAGE, 0) == data[:PAGE]
    known_failure_if(not client.aio_command_completed(behind_them))


def test_a_trim_makes_room_for_the_write_that_it_waits_for(full):
    device, data = full
    client = device.connect()
    start_write(client, b"x" * PAGE, 4 * MIB)
    device.process.send_signal(signal.SIGSTOP)
    early = nbd.Buffer(2 * MIB)
    client.aio_pread(early, 0)
    trim = client.aio_trim(device.size, 0)
    device.process.send_signal(signal.SIGCONT)
    finishes(client, trim)
    assert early.to_bytearray() == data
    assert read(client, device.size, 0) == bytes(device.size)


@pytest.mark.idle
def test_scattered_trims_make_room_in_a_full_coded_pool(start_cluster, start_device):
    cluster = start_cluster(hosts=7, lend="4M", slab="1M", disk_limit=0)
    device = start_device(cluster[0], 32 * MIB, "4+2")
    full = 16 * MIB - 4 * PAGE  # The volume keeps one row free, to pack the others into.
    device.write(b"k" * full)
    client = device.connect()
    for page in range(full // PAGE):
        if (page + page // 16) % 4 != 0:  # That leaves one of the four pages in each row.
            client.trim(PAGE, page * PAGE)
    start_write(client, b"x" * MIB, 16 * MIB)
    end = time.monotonic() + 6
    poll_until(client, lambda: client.aio_in_flight() == 0 or time.monotonic() > end)
    assert client.aio_in_flight() == 0
    assert read(client, MIB, 16 * MIB) == b"x" * MIB
    assert read(client, full, 0) == b"".join(
        (b"\0" if (page + page // 16) % 4 else b"k") * PAGE for page in range(full // PAGE))
