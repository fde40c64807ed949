"""systemd reloads, as in every upgrade, beside a paged unit with the limits that Docker gives it."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", ["busy_job_survives", "survives_without_agent"])
def test_a_paged_unit_survives_a_reload_of_systemd(scene):
    check_scene("reload_kills.sh", f"{scene} systemctl daemon-reload")


def test_a_busy_one_survives_changes_while_the_agent_is_away():
    check_scene("reload_kills.sh", "busy_job_survives_changes_without_agent")
