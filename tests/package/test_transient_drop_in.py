"""Bug 1273. Spillway is stopped and systemd reloaded, beside a scope whose limit is in a drop-in."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_reload_after_a_stop_kills_nobody():
    check_scene("transient_drop_in.sh", "scope_outlives_a_reload limits.conf")
