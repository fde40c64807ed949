"""Bug 1279. A service with a resident size is given a `MemoryHigh=`. Then Spillway is stopped, and systemd reloaded."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_job_runs_on_after_a_reload():
    check_scene("throttled_total.sh", "job_runs_on_after_a_reload")
