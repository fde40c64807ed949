"""The packaged service, with a `socket` that is not the default."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_stopping_drains_and_turns_swap_off_with_any_socket():
    """Bug 966."""
    check_scene("other_socket.sh", "stop_with_socket /run/spillway/control.sock")
