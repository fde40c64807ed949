"""Pages spread to a zone that joins the cluster, even if nothing is being written."""

import contextlib
import tomllib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("joins_late", [False, True])
def test_they_outlive_the_own_zones_donors(start_cluster, start_device, joins_late):
    cluster = start_cluster(hosts=4, lend="256M", slab="4M")
    home, *neighbours, newcomer = cluster.hosts
    for host in cluster:
        host.configure(zone="b" if host is newcomer else "a")
        host.restart()
    config = home.config.read_text()
    if joins_late:
        peers = [tomllib.loads(host.config.read_text())["listen"] for host in neighbours]
        home.configure(peers=None)
        with home.config.open("a") as file:
            print("peers = [", *(f'{{ address = "{peer}" }},' for peer in peers), "]", file=file)
        home.command("reload")
    device = start_device(home, 2 * MIB, "2")
    data = device.fill()
    device.wait_until_nothing_is_leased_ahead(8 * MIB)
    home.config.write_text(config)
    home.command("reload")

    def is_whole():
        return device.status()["degraded_bytes"] == 0

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: newcomer.lent_bytes() > 0 and is_whole(), "the pages have spread", seconds=30)
    assert is_whole()
    assert newcomer.lent_bytes() > 0
    for host in neighbours:
        host.wipe()
    assert_same(device.read(), data)


def test_or_to_a_host_that_is_given_another_zone(start_cluster, start_device):
    cluster = start_cluster(hosts=4, lend="256M", slab="4M", zone="a")
    home, *neighbours, other = cluster.hosts
    other.lend("0")
    device = start_device(home, 2 * MIB, "2")
    data = device.fill()
    device.wait_until_nothing_is_leased_ahead(8 * MIB)
    other.configure(zone="b")
    other.restart()
    wait_until(lambda: other.lent_bytes() > 0 and device.status()["degraded_bytes"] == 0,
               "the pages have spread", seconds=30)
    for host in neighbours:
        host.wipe()
    assert_same(device.read(), data)
