"""A service's script calls `spillway run`."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_jobs_output_is_in_its_units_log():
    check_scene("jobs_log.sh", "output_is_in_the_units_log")
