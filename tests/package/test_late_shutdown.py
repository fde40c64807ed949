"""Bug 1080: a host shuts down, and its pages cannot come home when Spillway's service stops."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1080: it is left to systemd's swapoff, which waits")
@pytest.mark.parametrize("scene", ["with_dead_donors", "with_a_job_that_stops_after_spillway"])
def test_the_shutdown_does_not_wait_for_pages_that_nobody_wants(scene):
    check_scene("late_shutdown.sh", scene)


def test_no_page_is_taken_from_a_job_that_still_runs():
    """Bug 1231."""
    check_scene("late_shutdown.sh", "with_a_job_that_outlasts_the_services")
