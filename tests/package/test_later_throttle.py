"""Bug 1275. A paged service is given a `MemoryHigh=`, and then Spillway is stopped."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_job_runs_on_after_a_stop():
    check_scene("later_throttle.sh", "job_runs_on_after_a_stop")
