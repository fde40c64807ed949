"""The packaged service, with a `socket` that is not the default."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 966: the unit knows only the default socket")
def test_stopping_drains_and_turns_swap_off_with_any_socket():
    check_scene("other_socket.sh", "stop_with_socket /run/spillway/control.sock")
