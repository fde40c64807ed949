"""Three copies spread over three racks again once the third is back."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("limit, others_are_full", [("1G", False), ("24M", False), ("1G", True), ("24M", True)])
def test_so_they_survive_a_rack_and_a_host(start_cluster, start_device, limit, others_are_full):
    home, *donors = start_cluster(hosts=7, racks=3, lend="64M", slab="1M").hosts
    home.configure(borrow_limit=limit)
    home.restart()
    first, second, third = ([one for one in donors if one.rack == rack] for rack in {one.rack for one in donors})
    for donor in third:
        donor.kill()
    device = start_device(home, 8 * MIB, "3")
    data = device.fill()
    if others_are_full:
        with contextlib.suppress(TimeoutError):  # A write that was late may have taken one more.
            wait_until(lambda: device.status()["leased_bytes"] == 24 * MIB, "it has no stripe to spare", seconds=5)
        for donor in *first, *second:
            donor.lend(str(donor.lent_bytes()))
    for donor in third:
        donor.restart()

    def has_spread():
        status = device.status()
        return status["makeshift_bytes"] + status["degraded_bytes"] == 0

    with contextlib.suppress(TimeoutError):
        wait_until(has_spread, "the pages have spread", seconds=30)
    is_crowded = not has_spread()
    first, second = sorted((first, second), key=lambda rack: -sum(donor.lent_bytes() for donor in rack))
    lost = [*first, max(second, key=lambda donor: donor.lent_bytes())]
    for donor in lost:
        donor.kill()
    for donor in lost:
        donor.restart()
    assert_same(device.read(), data)
    assert not is_crowded
