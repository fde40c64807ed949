"""A running volume goes by the settings of agents that have been restarted under it."""

import nbd
import pytest

from harness import MIB, PAGE, wait_until
from harness.checks import assert_same


def test_more_disk_frees_a_write_that_waits_for_room(start_cluster, start_device):
    cluster = start_cluster(hosts=2, lend=0, slab="1M", disk_limit=0)
    device = start_device(cluster[0], MIB)
    client = device.connect()
    write = client.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(PAGE)), 0)
    wait_until(lambda: device.status()["waiting_for_room"], "the write waits")
    cluster[0].configure(disk_limit="64M")
    cluster[0].restart()
    wait_until(lambda: client.poll(100) and client.aio_command_completed(write), "the write ends")


def test_a_new_deadline_ends_a_read_that_waits_for_dead_donors(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="1M", disk_limit=0)
    device = start_device(cluster[0], MIB)
    device.fill()
    for donor in cluster[1:]:
        donor.kill()
    client = device.connect()
    read = client.aio_pread(nbd.Buffer(PAGE), 0)
    wait_until(lambda: device.status()["unreachable_bytes"] == MIB, "the read waits")
    cluster[0].configure(refusal_grace_seconds=1)
    cluster[0].restart()
    with pytest.raises(nbd.Error):
        wait_until(lambda: client.poll(100) and client.aio_command_completed(read), "the read ends")
    assert device.status()["lost_bytes"] > 0


@pytest.mark.parametrize("before, after", [("1M", "128M"), ("128M", "1M")])
def test_a_volume_loses_nothing_when_every_host_takes_another_slab_size(start_cluster, start_device, before, after):
    cluster = start_cluster(hosts=3, slab=before, lend="1G", borrow_limit="2G")
    device = start_device(cluster[0], 2 * MIB)
    data = device.fill()
    for host in cluster:
        host.configure(slab=after)
        host.restart()
        wait_until(lambda: device.status()["degraded_bytes"] == 0, "protection is whole")
    assert device.status()["disk_bytes"] == 2 * MIB
    assert "Give every host the same `slab`" in device.log.read_text()
    assert_same(device.read(), data)


def test_a_renamed_host_lends_nothing_to_its_own_borrower(start_cluster, start_device):
    cluster = start_cluster(hosts=2, slab="1M")
    device = start_device(cluster[0], 4 * MIB)
    cluster[0].configure(host="renamed")
    cluster[0].restart()
    wait_until(lambda: "the agent is back" in device.log.read_text(), "it has its new terms")
    device.fill()
    assert cluster[0].lent_bytes() == 0


@pytest.mark.idle
def test_a_donor_that_once_had_the_borrowers_name_is_used_again(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="1M")
    cluster[2].configure(host="host0")
    cluster[2].restart()
    device = start_device(cluster[0], 4 * MIB)
    data = device.fill()
    assert device.status()["disk_bytes"] == 4 * MIB
    cluster[2].configure(host="host2")
    cluster[2].restart()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "the pages leave local disk", seconds=60)
    assert_same(device.read(), data)
