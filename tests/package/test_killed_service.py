"""The service is killed while a job pages hard, and systemd has to start it again."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", ["service_returns_after_all_of_it_is_killed",
                                   "agent_returns_while_donors_are_silent"])
def test_systemd_starts_another_agent(scene):
    check_scene("killed_service.sh", scene)
