"""Spillway is stopped while it pages a unit of a user's systemd."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_system_unit_of_the_same_name_is_left_alone():
    """Bug 1181."""
    check_scene("users_unit.sh", "system_unit_outlives_stop_beside job")


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1214")
def test_it_outlives_a_reload_of_its_own_systemd():
    check_scene("users_unit.sh", "users_job_outlives_stop_and_reload")
