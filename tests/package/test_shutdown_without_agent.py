"""A host shuts down after its agent has ended."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_shutdown_turns_swap_off_though_the_agent_has_ended():
    """Bug 1081."""
    check_scene("shutdown.sh", "swap_is_off_before_the_network_after end_agent")
