"""`spillway swap off` is killed once the pages are home, and systemd later reloads."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_unit_survives_a_reload_after_a_killed_swap_off():
    check_scene("disturbed_swap_off.sh", "unit_survives_reload_after TERM")
