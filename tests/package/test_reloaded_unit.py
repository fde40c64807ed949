"""Bug 1270. systemd is reloaded while a service is paged. Then Spillway is stopped, and the owner raises the limit."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_limit_that_is_set_after_the_stop_outlasts_a_reload():
    check_scene("reloaded_unit.sh", "limit_outlasts_a_reload systemctl daemon-reload")
