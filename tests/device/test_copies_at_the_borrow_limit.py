"""A coded volume whose repair into copies has filled its borrow limit finds its way back (bug 1420)."""

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle

LIMIT = 36 * MIB


def test_it_takes_writes_again_once_the_donor_is_back(start_cluster, start_device):
    home, *donors = start_cluster(hosts=7, racks=7, lend="64M", slab="1M", disk_limit=0).hosts
    home.configure(borrow_limit=str(LIMIT))
    home.restart()
    device = start_device(home, 16 * MIB, "4+2")
    data = device.fill()

    donors[0].kill()
    wait_until(lambda: 3 * device.status()["makeshift_bytes"] >= LIMIT, "three copies fill the limit")
    donors[0].restart()

    def is_coded_within_limit():
        status = device.status()
        return status["makeshift_bytes"] == status["degraded_bytes"] == 0 and status["leased_bytes"] <= LIMIT

    wait_until(is_coded_within_limit, "the copies are coded again", seconds=60)
    assert_same(device.read(), data)
    data = device.fill()
    assert_same(device.read(), data)
