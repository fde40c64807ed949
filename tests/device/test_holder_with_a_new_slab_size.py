"""In a full pool, a holder that restarts with room to spare takes its copies again."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("slab", ["1M", "2M", pytest.param("512K", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 1261: a smaller slab cannot stand in"))])
def test_protection_is_whole_again(start_cluster, start_device, slab):
    home, donor, _ = start_cluster(hosts=3, lend="8M", slab="1M", disk_limit=0).hosts
    device = start_device(home, 8 * MIB, "2")
    data = device.fill()
    donor.configure(slab=slab, lend="128M")
    donor.restart(keep_slabs=True)

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: device.status()["degraded_bytes"] == 0, "protection is whole", seconds=30)
    assert_same(device.read(), data)
    known_failure_if(slab == "512K" and donor.lent_bytes() == 0 and donor.status()["parked_bytes"] == 8 * MIB)
    assert device.status()["degraded_bytes"] == 0
