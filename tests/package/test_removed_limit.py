"""A unit's owner takes its limit away while Spillway is stopped."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_its_next_run_survives_the_start_of_the_service():
    check_scene("removed_limit.sh", "unlimited_run_survives start")
