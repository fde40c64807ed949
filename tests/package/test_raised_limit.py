"""A unit is started anew after a stop of the service has raised its limit."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_units_next_run_has_its_own_limit():
    check_scene("raised_limit.sh", "next_run_has_its_limit_after stop start 48")
