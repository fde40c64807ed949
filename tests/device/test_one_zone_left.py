"""Only the borrower's own zone has room, and it has no local disk."""

import os

from harness import PAGE, wait_until
from harness.checks import assert_same


def test_a_write_waits_for_the_other_zone_and_then_outlives_the_own(start_cluster, start_device):
    cluster = start_cluster(hosts=4, slab="1M", disk_limit=0, zone="here")
    cluster[3].configure(zone="there")
    cluster[3].restart()
    device = start_device(cluster[0], PAGE)
    old = device.fill()
    cluster[3].kill()
    assert_same(device.read(), old)
    client, new = device.connect(), os.urandom(PAGE)
    write = client.aio_pwrite(new, 0)

    def is_waiting():
        client.poll(100)
        assert not client.aio_command_completed(write), "the write was acknowledged in one zone"
        return device.status()["waiting_for_room"]

    wait_until(is_waiting, "the write waits")
    assert is_waiting()
    cluster[3].restart()
    while not client.aio_command_completed(write):
        assert client.poll(10_000) != 0
    for donor in cluster[1], cluster[2]:
        donor.kill()
    for donor in cluster[1], cluster[2]:
        donor.restart()
    assert_same(device.read(), new)
