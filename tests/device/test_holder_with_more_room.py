"""In a full pool, a holder that restarts with room to spare takes its copies again."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle


def test_protection_is_whole_again(start_cluster, start_device):
    home, donor, _ = start_cluster(hosts=3, lend="8M", slab="1M", disk_limit=0).hosts
    device = start_device(home, 8 * MIB, "2")
    data = device.fill()
    donor.configure(lend="128M")
    donor.restart(keep_slabs=True)

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: device.status()["degraded_bytes"] == 0, "protection is whole", seconds=30)
    assert_same(device.read(), data)
    assert device.status()["degraded_bytes"] == 0
