"""systemd reloads, as in every upgrade, beside a paged unit with the limits that Docker gives it."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", ["busy_job_survives", "survives_without_agent"])
def test_a_paged_unit_survives_a_reload_of_systemd(scene):
    check_scene("reload_kills.sh", f"{scene} systemctl daemon-reload")
