"""`spillway run` from a script in a unit that may not call bpf()."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", ["job_runs_under", "job_keeps_the_ban_on_addresses_under"])
def test_a_caller_with_a_filter_on_system_calls(scene):
    check_scene("filtered_caller.sh", f"start_host; {scene} '@system-service @mount'")
