"""A machine that takes a dead donor's address lends in its place, whatever it is called."""

import shutil

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("name", ["host1", "replacement"])
def test_the_repair_goes_to_it(start_cluster, start_device, name):
    home, donor, _ = start_cluster(hosts=3, lend="64M", slab="1M", disk_limit=0).hosts
    device = start_device(home, 8 * MIB, "2")
    data = device.fill()
    donor.configure(host=name)
    donor.restart()

    wait_until(lambda: donor.lent_bytes() >= 8 * MIB and device.status()["degraded_bytes"] == 0,
               "protection is whole", seconds=30)
    assert_same(device.read(), data)


def test_but_holders_whose_addresses_were_taken_for_a_while_lose_nothing(start_cluster, start_device):
    home, *donors = start_cluster(hosts=3, lend="64M", slab="1M", disk_limit=0).hosts
    device = start_device(home, 8 * MIB, "2")
    data = device.fill()
    for donor in donors:
        donor.kill()
    for number, donor in enumerate(donors, start=1):
        settings, disk, aside = donor.config.read_text(), donor.directory / "disk", donor.directory / "aside"
        disk.rename(aside)
        donor.configure(host=f"stranger{number}")
        donor.restart()
        wait_until(lambda: f"stranger{number}" in device.log.read_text(), "the volume has called it")
        donor.kill()
        shutil.rmtree(disk)
        aside.rename(disk)
        donor.config.write_text(settings)
    for donor in donors:
        donor.restart(keep_slabs=True)
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "protection is whole", seconds=30)
    assert_same(device.read(), data)
