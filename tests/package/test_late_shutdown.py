"""Bug 1080: a host shuts down, and its pages cannot come home when Spillway's service stops."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", ["with_dead_donors", "with_a_job_that_stops_after_spillway"])
def test_the_shutdown_does_not_wait_for_pages_that_nobody_wants(scene):
    check_scene("late_shutdown.sh", scene)


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1080: it waits until systemd gives up on it")
def test_a_job_that_needs_dead_donors_does_not_hold_the_shutdown_up():
    check_scene("late_shutdown.sh", "with_a_job_that_waits_for_dead_donors")
