"""A rack returns with slabs that the volume cannot use. Its copies then do not count as whole."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if

pytestmark = pytest.mark.idle


@pytest.mark.parametrize("slab", ["4M", pytest.param("512K", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 1222: copies do not spread onto smaller slabs"))])
def test_they_spread_or_count_as_degraded(start_cluster, start_device, slab):
    home, *donors = start_cluster(hosts=7, racks=3, lend="64M", slab="1M").hosts
    home.configure(borrow_limit="24M")
    home.restart()
    away = [one for one in donors if one.rack == donors[0].rack]
    for donor in away:
        donor.kill()
    device = start_device(home, 8 * MIB, "3")
    data = device.fill()
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole", seconds=30)
    for donor in away:
        donor.configure(slab=slab)
        donor.restart()

    def is_truthful():
        status = device.status()
        crowded = status["makeshift_bytes"] - status["disk_bytes"]  # A late write may have gone to disk.
        return crowded <= status["degraded_bytes"] <= status["makeshift_bytes"]

    with contextlib.suppress(TimeoutError):
        wait_until(is_truthful, "it has found that rack", seconds=20)
    assert_same(device.read(), data)
    known_failure_if(slab == "512K" and not is_truthful())
    assert is_truthful()
