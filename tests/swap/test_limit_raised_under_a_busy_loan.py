"""See scenes/limit_raised_under_a_busy_loan.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1197: on cgroup v1 the write of a higher limit takes minutes")
def test_limit_raised_under_a_busy_loan():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text()
                       for name in ("common", "limit_raised_under_a_busy_loan"))
    status = run_checks("real_host.sh", commands, "6.1", ["nbd"], cluster=None, memory="1500M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
