"""Bug 1080: a host shuts down, and its pages cannot come home when Spillway's service stops."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", ["with_dead_donors", "with_a_job_that_stops_after_spillway"])
def test_the_shutdown_does_not_wait_for_pages_that_nobody_wants(scene):
    check_scene("late_shutdown.sh", scene)
