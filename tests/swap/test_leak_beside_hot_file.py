"""Bug 992. See leak_beside_hot_file.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]

BUG_SHOWS = 3


@pytest.mark.xfail(raises=KnownFailure, reason="bug 992: with a full pool and a hot mapped file, a leak hangs the host")
def test_the_leak_ends_in_a_kill():
    commands = (HERE / "leak_beside_hot_file.sh").read_text()
    status = run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, memory="512M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
