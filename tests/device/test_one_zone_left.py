"""Only the borrower's own zone has room, and it has no local disk."""

import nbd
import pytest

from harness import PAGE
from harness.checks import KnownFailure


def write_without_the_other_zone(start_cluster, start_device):
    cluster = start_cluster(hosts=4, slab="1M", disk_limit=0, zone="here")
    cluster[3].configure(zone="there")
    cluster[3].restart()
    device = start_device(cluster[0], PAGE)
    data = device.fill()
    cluster[3].kill()
    assert device.read() == data
    client = device.connect()
    write = client.aio_pwrite(data, 0)
    while not client.aio_command_completed(write):
        assert client.poll(10_000) != 0
    return cluster, device, data


def test_writes_go_on_when_the_only_other_zone_is_lost(start_cluster, start_device):
    write_without_the_other_zone(start_cluster, start_device)


@pytest.mark.xfail(raises=KnownFailure, reason="bug 982: as a last resort, both copies stay in the own zone")
def test_they_outlive_the_own_zones_donors(start_cluster, start_device):
    cluster, device, data = write_without_the_other_zone(start_cluster, start_device)
    assert device.status()["degraded_bytes"] > 0
    for donor in cluster[1], cluster[2]:
        donor.kill()
    for donor in cluster[1], cluster[2]:
        donor.restart()
    try:
        assert device.read() == data
    except nbd.Error as error:
        assert error.errno == "EIO"
        raise KnownFailure from error
