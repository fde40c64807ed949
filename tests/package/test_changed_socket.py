"""The service is restarted with another `socket`, and then stopped."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_stopping_turns_swap_off_after_a_change_of_socket():
    check_scene("changed_socket.sh", "stop_after_restart_with /run/spillway/control.sock")


def test_the_same_from_a_socket_that_is_not_the_default():
    """Bug 1131."""
    check_scene("changed_socket.sh", "stop_after_restart_with /run/spillway/second.sock /run/spillway/first.sock")
