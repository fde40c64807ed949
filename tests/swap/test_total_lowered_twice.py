"""See scenes/total_lowered_twice.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="bug 1287: such a write is ignored within 100 ms of another change")
def test_total_lowered_twice():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", "total_lowered_twice"))
    status = run_checks("real_host.sh", commands, "6.1", ["nbd"], cluster=None, memory="1500M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
