"""Requests that wait, for room or for donors, keep no other client from the device."""

import nbd
import pytest

from harness import MIB, PAGE, wait_until

pytestmark = pytest.mark.sanitized


def finishes(client, cookie):
    def is_done():
        client.poll(100)
        return client.aio_command_completed(cookie)

    return wait_until(is_done, "the request is answered", 20)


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
