"""Bug 1271. While Spillway is stopped, the owner gives a service that was paged more memory, and restarts it."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_limit_that_is_set_after_the_stop_outlasts_a_start():
    check_scene("stale_own_limit.sh", "limit_outlasts_a_start systemctl daemon-reload")
