"""Bug 992. See leak_beside_hot_file.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_the_leak_ends_in_a_kill():
    commands = (HERE / "leak_beside_hot_file.sh").read_text()
    assert run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, memory="512M", processors=2) == 0
