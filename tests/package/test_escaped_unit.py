"""Bug 1274. Spillway is stopped and systemd reloaded, beside `memory.service`, whose cgroup is `_memory.service`."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_reload_after_a_stop_kills_nobody():
    check_scene("escaped_unit.sh", "service_outlives_a_reload memory")
