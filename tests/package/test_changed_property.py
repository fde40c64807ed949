"""systemd is told to change a paged unit, as by `docker update`."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_paged_unit_survives_a_change_of_its_properties():
    check_scene("reload_kills.sh", "survives_without_agent systemctl set-property --runtime job CPUWeight=50")
