"""Paged programs beside the rest of a whole system. See neighbours.sh."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def bug(number, scene):
    return pytest.param(scene, marks=pytest.mark.xfail(raises=KnownFailure, reason=f"bug {number}"))


@pytest.mark.parametrize("scene", [
    bug(2017, "attached_service_outlives_a_reload"),
    bug(2032, "job_that_su_starts_keeps_its_total"),
    bug(2034, "container_that_opted_out_is_not_paged_after_a_reload"),
    bug(2040, "earlyoom_stops_a_leak_that_is_not_paged")])
def test_a_scene(scene):
    check_scene("neighbours.sh", scene, packages=["earlyoom", "libpam-systemd"])
