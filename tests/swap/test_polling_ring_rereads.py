"""See scenes/polling_ring_rereads.sh."""

import shutil

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 443: what is read for the ring is dropped before it is copied")
def test_polling_ring_rereads():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", "polling_ring_rereads"))
    status = run_checks("real_host.sh", commands, "6.1", ["nbd"], programs=[shutil.which("fio")], cluster=None,
                        memory="1500M", processors=2, seconds=600)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
