"""A job of `spillway run` in a unit that has no Delegate=, as a login session has none."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 960: systemd takes the memory controller from the job's cgroup")
@pytest.mark.parametrize("engine", ["swap", "userfaultfd"])
def test_a_job_keeps_its_sizes_through_a_reload_of_systemd(engine):
    check_scene("daemon_reload.sh", f"sizes_hold_after {engine} systemctl daemon-reload")
