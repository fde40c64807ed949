"""A job that has not outgrown its limit yet when the service is stopped and started."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_job_is_paged_after_the_service_was_stopped_and_started():
    check_scene("stop_and_start.sh", "job_is_paged_after stop start")
