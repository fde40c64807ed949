"""A job of `spillway run` in a unit that has no Delegate=, as a login session has none."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("engine", ["swap", "userfaultfd"])
def test_a_job_keeps_its_sizes_through_a_reload_of_systemd(engine):
    """Bug 960."""
    check_scene("daemon_reload.sh", f"sizes_hold_after {engine} systemctl daemon-reload")


def test_a_job_beside_its_callers_cgroup_has_its_sizes_and_the_callers_limits():
    check_scene("daemon_reload.sh", "callers_limits_hold_beside_other_processes")
