"""The service is stopped and started beside a busy unit that has the limits of a Docker container."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_busy_unit_survives_getting_its_limit_back():
    check_scene("start_beside_busy_unit.sh", "busy_unit_survives_stop_and_start 64M")
