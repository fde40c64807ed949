"""systemd reloads while a stop of the service brings a unit's pages home."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_unit_survives_a_reload_while_its_pages_come_home():
    check_scene("disturbed_swap_off.sh", "unit_survives_stop_beside systemctl daemon-reload")
