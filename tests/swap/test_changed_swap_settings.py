"""The swap follows its host's settings, or says that it does not. See changed_settings.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


@pytest.mark.parametrize("scenes", [
    "protection_is_what_is_in_force; limits_follow_a_restart; one_area_may_take_what_the_others_leave",
    "pages_leave_though_others_are_out_of_reach"], ids=["protection_and_limits", "donors_are_down"])
def test_an_agent_restarts_with_other_settings(scenes):
    assert run_checks("server_faults.sh", (HERE / "changed_settings.sh").read_text() + scenes, "6.12", ["ublk"],
                      cluster=["--slab", "1M", "--set", 'engine = "swap"'], processors=2) == 0
