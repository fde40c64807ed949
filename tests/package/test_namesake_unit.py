"""Bug 1181: a paged unit of another manager has the name of one of the system's."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_swap_off_spares_a_system_unit_of_the_same_name():
    check_scene("namesake_unit.sh", "swap_off_spares_a_system_unit_of_the_same_name")
