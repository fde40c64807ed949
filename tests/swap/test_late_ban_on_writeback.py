"""See scenes/late_ban_on_writeback.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_late_ban_on_writeback():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", "late_ban_on_writeback"))
    status = run_checks("real_host.sh", commands, "7.x", ["ublk"], cluster=None, memory="1500M", processors=2)
    assert status == 0
