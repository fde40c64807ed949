"""The limits that owners have given hold, are read rightly, and come back. See owners_limits.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest

SCENES = ["holds_the_limit_through_small_fallocates", "hook_goes_by_the_owners_limit",
          "attach_keeps_the_total_of_a_hooks_container",
          "pod_has_its_limit_back_once_it_is_emptied", "limits_come_back_when_the_agent_missed_the_end"]


@pytest.mark.parametrize("scenes", [
    pytest.param(SCENES, id="small"),
    pytest.param(["makes_four_large_fallocates_at_once"], id="large", marks=pytest.mark.long)])
def test_the_owners_limits(scenes):
    commands = "".join((HERE / name).read_text() for name in ("waiting.sh", "owners_limits.sh"))
    commands += "".join(f"say {scene}; {scene}\n" for scene in scenes)
    assert run_checks("adviser.sh", commands, "6.12", ["ublk"], cluster=["--set", 'engine = "swap"'], processors=2) == 0
