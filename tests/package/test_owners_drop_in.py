"""Bug 1210. Spillway is stopped and systemd reloaded, as by a removal, beside a service whose limit is in a drop-in."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("set_limit", ["limit_by_edit", "limit_by_property"])
def test_a_reload_after_a_stop_kills_nobody(set_limit):
    check_scene("owners_drop_in.sh", f"job_outlives {set_limit} stop_and_reload")
