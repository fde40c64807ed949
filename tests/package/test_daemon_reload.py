"""A job of `spillway run` in a unit that has no Delegate=, as a login session has none."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_job_keeps_its_sizes_through_a_reload_of_systemd():
    """Bug 960."""
    check_scene("daemon_reload.sh", "sizes_hold_after systemctl daemon-reload")


def test_a_job_has_its_sizes_and_the_limits_of_a_caller_with_other_processes():
    check_scene("daemon_reload.sh", "callers_limits_hold_beside_other_processes")


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1040: a cgroup that passes a controller down can take no process")
def test_a_service_with_a_job_can_be_reloaded():
    check_scene("daemon_reload.sh", "service_can_be_reloaded")


def test_a_job_counts_towards_its_callers_unit():
    check_scene("daemon_reload.sh", "job_counts_towards_its_callers_unit")
