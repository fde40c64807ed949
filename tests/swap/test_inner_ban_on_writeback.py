"""See scenes/inner_ban_on_writeback.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1315")
def test_inner_ban_on_writeback():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", "inner_ban_on_writeback"))
    status = run_checks("real_host.sh", commands, "7.x", ["ublk"], cluster=None, memory="1500M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
