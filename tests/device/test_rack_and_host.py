"""Three copies on three racks survive a rack and a host, whenever nothing is degraded."""

import signal

from harness import MIB, wait_until
from harness.checks import assert_same


def test_also_just_after_another_rack_has_returned(start_cluster, start_device):
    home, *donors = start_cluster(hosts=7, racks=3, lend="64M", slab="1M", repair_rate="4M").hosts
    first, second, third = ([one for one in donors if one.rack == rack] for rack in {one.rack for one in donors})
    for donor in third:
        donor.kill()
    device = start_device(home, 24 * MIB, "3")
    data = device.fill()
    assert device.status()["degraded_bytes"] == 24 * MIB
    for donor in third:
        donor.restart()
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole", seconds=60)
    device.process.send_signal(signal.SIGSTOP)
    first, second = sorted((first, second), key=lambda rack: -sum(donor.lent_bytes() for donor in rack))
    lost = [*first, max(second, key=lambda donor: donor.lent_bytes())]
    for donor in lost:
        donor.kill()
    for donor in lost:
        donor.restart()
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)
