"""The kernel enforces and kills, at limits that only their owners write. See owners_limits.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest

SCENES = {
    "limits": ["limits_are_never_rewritten", "start_lone_host", "an_owners_memory_high_stays",
               "can_be_resized_either_way"],
    "kills": ["start_lone_host", "past_its_allowance_the_kernel_kills", "the_kernel_kills_without_an_agent",
              "one_fallocate_may_pass_a_resident_size"],
    "agent": ["start_lone_host", *(f"outlives_the_agent {signal}" for signal in ("KILL", "TERM", "STOP"))],
    "opting_in": ["what_has_not_opted_in_is_never_paged", "attach_under_gives_an_allowance_once"],
    "swap_size": ["swap_size=64M", "start_lone_host", "waits_while_swap_size_is_used_up"],
}


@pytest.mark.parametrize("name", SCENES)
@pytest.mark.parametrize("kernel", ["6.12", pytest.param("7.x", marks=pytest.mark.long)])
def test_a_containers_limits_belong_to_its_owner(kernel, name):
    commands = "".join((HERE / script).read_text() for script in ("jobs.sh", "owners_limits.sh"))
    commands += "".join(f"say '{scene}'; {scene}\n" for scene in SCENES[name])
    assert run_checks("real_host.sh", commands, kernel, ["ublk"], cluster=None, memory="1G", processors=2) == 0
