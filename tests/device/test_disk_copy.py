"""With `disk_copy`, donors hold only a cache of what is on the borrower's own disk."""

import signal

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same

SIZE = 8 * MIB


@pytest.fixture
def paused_device(cleanup, start_cluster, start_device):
    """Takes settings. Gives the donors, a device that is full and stopped, and its bytes."""

    def start(**settings):
        cluster = start_cluster(hosts=3, lend="64M", slab="1M", disk_copy=True, **settings)
        device = start_device(cluster[0], SIZE)
        data = device.fill()
        wait_until(lambda: device.status()["remote_bytes"] == SIZE, "donors have every page")
        assert device.status()["disk_bytes"] == SIZE
        device.process.send_signal(signal.SIGSTOP)
        cleanup.callback(device.process.send_signal, signal.SIGCONT)
        return cluster[1:], device, data

    return start


def held_bytes(donor):
    status = donor.status()
    return status["lent_bytes"] + status["parked_bytes"] + status["retained_bytes"]


@pytest.mark.sanitized
def test_a_paused_borrower_makes_no_donor_without_a_disk_late(paused_device):
    donors, device, data = paused_device(park_limit=0)
    for donor in donors:
        donor.reclaim()
        assert (held_bytes(donor), donor.status()["late_reclaims"]) == (0, 0)
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


def test_a_silent_borrower_leaves_nothing_on_donors_and_loses_nothing(paused_device):
    donors, device, data = paused_device(lease_seconds=3)
    wait_until(lambda: sum(map(held_bytes, donors)) == 0, "its slabs are gone")
    assert [donor.status()["saved_bytes"] for donor in donors] == [0, 0]
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)
