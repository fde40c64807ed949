"""Containers that the last release was paging get their own limits back, and live. See upgrade.sh."""

import shutil

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


def test_raised_limits_come_back_and_nobody_is_killed():
    commands = "".join((HERE / script).read_text() for script in ("jobs.sh", "upgrade.sh"))
    assert run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, memory="1500M", processors=2,
                      programs=[shutil.which("setfattr"), *(HERE / "records").iterdir()]) == 0
