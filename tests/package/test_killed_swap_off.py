"""`spillway swap off` is killed once the pages are home, and systemd later reloads."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1084: systemd never hears of the raised limit")
def test_a_unit_survives_a_reload_after_a_killed_swap_off():
    check_scene("disturbed_swap_off.sh", "unit_survives_reload_after TERM")
