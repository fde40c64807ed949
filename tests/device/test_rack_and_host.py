"""Three copies on three racks survive a rack and a host, whenever nothing is degraded."""

import signal

import nbd
import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same


@pytest.mark.parametrize("volume", ["has found it", pytest.param("has not", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 1203: crowded copies count as whole until the rack is found"))])
def test_also_just_after_another_rack_has_returned(start_cluster, start_device, volume):
    home, *donors = start_cluster(hosts=7, racks=3, lend="64M", slab="1M", repair_rate="4M").hosts
    first, second, third = ([one for one in donors if one.rack == rack] for rack in {one.rack for one in donors})
    for donor in third:
        donor.kill()
    device = start_device(home, 24 * MIB, "3")
    data = device.fill()
    if volume == "has not":
        wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole")
        device.process.send_signal(signal.SIGSTOP)
    for donor in third:
        donor.restart()
    if volume == "has found it":
        wait_until(lambda: any(donor.status()["written_bytes"] for donor in third), "the volume has found that rack")
        wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole", seconds=60)
    first, second = sorted((first, second), key=lambda rack: -sum(donor.lent_bytes() for donor in rack))
    lost = [*first, max(second, key=lambda donor: donor.lent_bytes())]
    for donor in lost:
        donor.kill()
    for donor in lost:
        donor.restart()
    device.process.send_signal(signal.SIGCONT)
    try:
        assert_same(device.read(), data)
    except nbd.Error as error:
        assert error.errno == "EIO"
        raise KnownFailure from error
