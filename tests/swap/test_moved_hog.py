"""See scenes/moved_hog.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_moved_hog():
    commands = "".join((HERE / "scenes" / name).read_text() for name in ("common.sh", "moved_hog.sh"))
    status = run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, memory="640M", processors=2,
                        seconds=600)
    assert status == 0
