"""Two copies, a full pool, no local disk, and a writer that waits for room."""

import contextlib
import os
import subprocess

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


def test_a_lost_rack_is_repaired_in_the_room_that_is_added(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=9, lend=0, slab="1M", disk_limit=0)
    for host, rack in zip(cluster, "habcabcde"):
        host.configure(rack=rack, lend="16M" if rack in "abc" else 0)
        host.restart()
    device = start_device(cluster[0], 256 * MIB)
    data = os.urandom(40 * MIB)
    device.write(data)
    source = cluster.directory / "source"
    source.write_bytes(data + os.urandom(64 * MIB))
    writer = cleanup.enter_context(subprocess.Popen(["nbdcopy", "--synchronous", source, device.uri]))
    cleanup.callback(writer.kill)
    wait_until(lambda: device.status()["waiting_for_room"], "the pool is full", seconds=60)
    for donor in cluster[1], cluster[4]:
        donor.kill()
    for newcomer in cluster[7:]:
        newcomer.lend("20M")

    def is_whole():
        return device.status()["degraded_bytes"] == 0

    with contextlib.suppress(TimeoutError):
        wait_until(is_whole, "it is repaired", seconds=30)
    assert is_whole()
    cluster[2].restart()
    assert_same(device.connect().pread(32 * MIB, 0), data[:32 * MIB])
