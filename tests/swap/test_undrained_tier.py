"""See scenes/undrained_tier.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.timeout(600)
def test_undrained_tier():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", "undrained_tier"))
    status = run_checks("real_host.sh", commands, "6.12-generic", ["ublk"], cluster=None, memory="1500M",
                        processors=2, seconds=500)
    assert status == 0
