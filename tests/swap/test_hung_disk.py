"""The swap server beside a write that hangs on local disk. See hung_disk.sh."""

import shutil

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene, transport", [
    ("swap_off_ends", "ublk"), ("swap_off_ends", "nbd"),
    pytest.param("the_standby_takes_over", "ublk", marks=pytest.mark.xfail(
        raises=KnownFailure, reason="bug 1051: a server with a hung disk cannot exit"))])
def test_nothing_waits_for_the_disk(scene, transport):
    status = run_checks("server_faults.sh", (HERE / "hung_disk.sh").read_text() + scene, "6.12", [transport],
                        modules=["loop"], programs=[shutil.which("mkfs.ext4")], processors=2,
                        cluster=["--slab", "4M", "--delay-us", "0", "--set", 'engine = "swap"'])
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
