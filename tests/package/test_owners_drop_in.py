"""Bug 1210. Spillway is stopped and systemd reloaded, as by a removal, beside a service whose limit is in a drop-in."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("set_limit", ["limit_by_edit", "limit_by_property"])
def test_a_reload_after_a_stop_kills_nobody(set_limit):
    check_scene("owners_drop_in.sh", f"job_outlives {set_limit} stop_reload_and_start")


@pytest.mark.parametrize("set_limit, raise_it", [
    ("limit_in_unit_file", "raise_by_property"),
    ("limit_by_property", "raise_by_property"),  # Bug 1230.
    pytest.param("limit_by_edit", "raise_by_edit", marks=pytest.mark.xfail(
        raises=KnownFailure, reason="bug 1210: the drop-in with the raised limit outranks the owner's"))])
def test_a_limit_that_is_set_after_the_stop_outlasts_a_reload(set_limit, raise_it):
    check_scene("owners_drop_in.sh", f"job_outlives {set_limit} later_limit_outlasts_a_reload {raise_it}")
