"""Copies that spread over a rack that has returned end within the borrow limit."""

import contextlib

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

pytestmark = pytest.mark.idle

LIMIT = 48 * MIB


def test_the_volume_ends_within_its_limit(start_cluster, start_device):
    home, *donors = start_cluster(hosts=7, racks=3, lend="128M", slab="1M").hosts
    home.configure(borrow_limit=str(LIMIT))
    home.restart()
    away = [one for one in donors if one.rack == donors[0].rack]
    for donor in away:
        donor.kill()
    device = start_device(home, LIMIT // 3, "3")
    data = device.fill()
    for donor in away:
        donor.restart()

    def has_spread():
        status = device.status()
        return status["makeshift_bytes"] + status["degraded_bytes"] == 0

    def is_within_limit():
        return device.status()["leased_bytes"] <= LIMIT

    for condition, what in (has_spread, "the pages have spread"), (is_within_limit, "the old slabs are free"):
        with contextlib.suppress(TimeoutError):
            wait_until(condition, what, seconds=20)
    assert_same(device.read(), data)
    assert is_within_limit()
