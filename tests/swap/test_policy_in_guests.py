"""The policy reads page tables, and sends huge pages out, on cgroup v2 and with MGLRU. Only counts are checked."""

import pytest

from harness.puppet import PUPPET
from harness.vm import PROCESSOR
from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.lengthy, pytest.mark.timeout(700)]

SCENE = """
start_lone_host
grep -c la57 /proc/cpuinfo | grep -qx {la57} || fail "the page tables have the wrong number of levels"
spillway doctor | grep "page tables can be read" || fail "doctor finds no page tables"
policy_chooses y always
policy_chooses y madvise
policy_chooses n madvise
policy_obeys_never
stop_host
"""


@pytest.mark.parametrize("kernel, levels", [("6.12", 4), ("7.x", 5)])
def test_the_policy_chooses_what_leaves(kernel, levels):
    commands = (HERE / "policy.sh").read_text() + SCENE.format(la57=2 if levels == 5 else 0)
    assert run_checks("real_host.sh", commands, kernel, ["ublk"], programs=[PUPPET], cluster=None,
                      seconds=600, memory="1500M", processors=2, processor=f"{PROCESSOR},la57={'on' if levels == 5 else 'off'}") == 0


def test_programs_keep_the_bytes_charge_and_results_that_they_have_under_plain_swap():
    commands = (HERE / "policy.sh").read_text() + "habits_fare_as_under_plain_swap\n"
    assert run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, seconds=600, memory="1500M",
                      processors=1, instruction_ns=1) == 0
