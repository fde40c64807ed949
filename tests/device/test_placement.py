"""Which donors a volume reads, and which it can do without."""

import pytest

from bench.slow_donors import most_read, stalling
from harness import MIB, wait_until

SIZE = 16 * MIB


def test_a_rack_that_hears_no_other_goes_on_reading(start_cluster, start_device):
    cluster = start_cluster(hosts=9, racks=3, slab="1M")
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    for host in cluster.hosts:
        if host.rack != cluster[0].rack:
            host.kill()
    assert device.status()["unreachable_bytes"] == 0
    assert device.read() == data


@pytest.mark.parametrize("protection", ["2", "2+1"])
def test_another_zone_may_be_lost_though_it_has_most_of_the_room(start_cluster, start_device,
                                                                 protection):
    cluster = start_cluster(hosts=6, slab="1M")
    for zone, hosts in {"here": cluster[:3], "there": cluster[3:]}.items():
        for host in hosts:
            host.configure(zone=zone, lend="64M" if zone == "here" else "1G")
            host.restart()
    device = start_device(cluster[0], SIZE, protection)
    data = device.fill()
    for host in cluster[3:]:
        host.wipe()
    assert device.status()["unreachable_bytes"] == 0
    assert device.read() == data


def test_so_may_the_donors_of_the_borrowers_own_zone(start_cluster, start_device):
    cluster = start_cluster(hosts=5, slab="1M")
    for zone, hosts in {"here": cluster[:4], "there": cluster[4:]}.items():
        for host in hosts:
            host.configure(zone=zone, lend="1G" if zone == "here" else "64M")
            host.restart()
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    for host in cluster[1:4]:
        host.wipe()
    assert device.status()["unreachable_bytes"] == 0
    assert device.read() == data


@pytest.mark.alone
def test_a_donor_that_stalls_is_named(start_cluster, start_device):
    cluster = start_cluster(hosts=3)
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    device.read()
    donor = most_read(cluster)

    def is_reported():
        for _ in range(10):
            assert device.read() == data
        return "avoiding a slow donor" in cluster[0].command("status").stdout

    with stalling(0.05, donor):
        wait_until(is_reported, "the status says so", seconds=60)
    assert f"donor {donor.name} at" in device.log.read_text()
