"""The service is stopped while its agent cannot start."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_stopping_turns_swap_off_though_the_agent_is_down():
    check_scene("stop_without_agent.sh", "stop_after_lending 256MB")
