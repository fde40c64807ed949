"""A rack returns with slabs that the volume cannot use. Its copies then do not count as whole."""

import time

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle

LONGER_THAN_A_SEARCH = 6  # Seconds. A volume with crowded pages asks the donors every 2.


@pytest.mark.parametrize("slab", ["4M", "512K"])
def test_they_spread_or_count_as_degraded(start_cluster, start_device, slab):
    home, *donors = start_cluster(hosts=7, racks=3, lend="64M", slab="1M").hosts
    home.configure(borrow_limit="24M")
    home.restart()
    away = [one for one in donors if one.rack == donors[0].rack]
    for donor in away:
        donor.kill()
    device = start_device(home, 8 * MIB, "3")
    data = device.fill()
    for donor in away:
        donor.configure(slab=slab)
        donor.restart()
    end = time.monotonic() + LONGER_THAN_A_SEARCH
    while time.monotonic() < end:
        status = device.status()
        crowded = status["makeshift_bytes"] - status["disk_bytes"]  # A late write may have gone to disk.
        assert crowded <= status["degraded_bytes"]
        time.sleep(0.1)
    assert_same(device.read(), data)
    wait_until(lambda: (status := device.status())["degraded_bytes"] <= status["makeshift_bytes"],
               "nothing else is degraded")
