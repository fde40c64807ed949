"""One rack has plenty, another is full, and a third lends as much as is stored. There is no local disk."""

import contextlib

import nbd
import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if

pytestmark = pytest.mark.idle

STORED = 8 * MIB


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1300: spreading takes the room that page-outs could use")
def test_page_outs_go_on(start_cluster, start_device):
    cluster = start_cluster(hosts=5, lend=0, slab="1M", disk_limit=0)
    for host, rack, lend in zip(cluster, "aaabc", [0, "64M", "64M", "8M", 0]):
        host.configure(rack=rack, lend=lend)
        host.restart()
    device = start_device(cluster[0], STORED + MIB, "3")
    data = b"a" * STORED
    device.write(data)
    cluster[4].lend("8M")
    wait_until(lambda: device.status()["makeshift_bytes"] == 0, "the pages have spread", seconds=30)

    client = device.connect()
    write = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * MIB)), STORED)
    is_written = False
    with contextlib.suppress(TimeoutError):
        is_written = wait_until(lambda: any(client.poll(1) and client.aio_command_completed(write)
                                            for _ in range(100)), "the write ends")
    assert_same(device.connect().pread(STORED, 0), data)
    known_failure_if(not is_written and device.status()["waiting_for_room"])
    assert is_written
