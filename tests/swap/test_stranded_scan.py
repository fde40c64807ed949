"""One job's pages are out of reach, and another's go to donors that answer. See stranded_scan.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long, pytest.mark.timeout(660)]


def play(scene, transport):
    return run_checks("stranded_scan.sh", scene, "6.12", [transport], seconds=600, processors=2,
                      cluster=["--hosts", 5, "--racks", 5, "--lend", "256M", "--slab", "4M",
                               "--set", f'engine = "swap"\nswap_transport = "{transport}"'])


@pytest.mark.parametrize("transport", ["ublk", "nbd"])
def test_others_page_beside_a_stranded_scan(transport):
    assert play("others_page_beside_a_stranded_job check", transport) == 0


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1201: the faults of many threads take a device's whole queue")
def test_others_page_beside_many_stranded_readers():
    status = play("others_page_beside_stranded_readers", "ublk")
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
