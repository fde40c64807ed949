"""A drain takes local disk if donors have no room, and not because one is away for a moment (bugs 1722, 2249)."""

import subprocess
import time

import pytest

from harness import MIB, SPILLWAY, Host, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


def most_on_disk_in_a_drain(device, leaver, bring_heir_back):
    on_disk = []
    with subprocess.Popen([SPILLWAY, "drain", "--agent", leaver.socket]) as drain:
        time.sleep(1.5)  # A search waits 1 s for a silent donor.
        bring_heir_back()
        while not on_disk or drain.poll() is None:
            on_disk.append(device.status()["disk_bytes"])
    assert drain.returncode == 0
    return max(on_disk)


@pytest.mark.parametrize("protection, hosts", [("2", 4), ("3", 5)])
@pytest.mark.parametrize("leave, come_back", [(Host.pause, Host.resume), (Host.kill, Host.start)])
def test_it_waits_for_that_donor(start_cluster, start_device, protection, hosts, leave, come_back):
    home, leaver, *_, heir = start_cluster(hosts=hosts, slab="1M").hosts
    heir.lend("0")
    device = start_device(home, 4 * MIB, protection)
    data = device.fill()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "donors hold every copy")
    heir.lend("256M")
    leave(heir)
    assert most_on_disk_in_a_drain(device, leaver, lambda: come_back(heir)) == 0
    assert heir.lent_bytes() >= len(data)
    leaver.wipe()
    assert_same(device.read(), data)


def test_it_waits_again_the_next_time(start_cluster, start_device):
    home, first, _, second = start_cluster(hosts=4, slab="1M").hosts
    second.lend("0")
    device = start_device(home, 4 * MIB)
    data = device.fill()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "donors hold every copy")
    for leaver, heir in (first, second), (second, first):
        time.sleep(4)  # As long as a shortage has to last.
        heir.lend("256M")
        heir.pause()
        assert most_on_disk_in_a_drain(device, leaver, heir.resume) == 0
    assert_same(device.read(), data)


def test_it_does_not_wait_for_donors_that_refuse_every_lease(start_cluster, start_device):
    home, leaver, _, spare = start_cluster(hosts=4, slab="1M").hosts
    spare.configure(disk_floor_percent=100)
    spare.restart()
    device = start_device(home, 4 * MIB)
    data = device.fill()
    leaver.command("drain", "--timeout", "30")
    assert device.status()["disk_bytes"] == device.size
    leaver.wipe()
    assert_same(device.read(), data)
