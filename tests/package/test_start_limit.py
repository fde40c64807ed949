"""Bug 1211. The service is stopped after systemd has given up starting it."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_stopping_turns_swap_off_once_systemd_has_given_up():
    """A real host makes five attempts within systemd's 10 s. An emulated one may need longer."""
    check_scene("start_limit.sh", "stop_after_five_failed_starts 300")
