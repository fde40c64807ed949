"""A quota counts the slabs that a donor has kept through a restart at their own size."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("slab", ["1M", "4M"])
def test_a_volume_within_its_quota_is_lent_to(start_cluster, start_device, slab):
    home, donor, _ = start_cluster(hosts=3, lend="128M", slab="1M", disk_limit=0).hosts
    device = start_device(home, 16 * MIB, "2")
    data = device.fill()
    donor.configure(slab=slab, lend="256M", volume_limit="64M")
    donor.restart(keep_slabs=True)

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: donor.lent_bytes() > 0, "the repair has begun", seconds=30)
    assert_same(device.read(), data)
    assert donor.status()["parked_bytes"] <= 32 * MIB
    assert donor.lent_bytes() > 0
