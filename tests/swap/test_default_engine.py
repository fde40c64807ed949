"""When a host that is not modelled turns swap on, and when it only lends. See default_engine.sh."""

import shutil

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


def play(*scenes):
    commands = (HERE / "default_engine.sh").read_text() + "\n".join(scenes)
    return run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, memory="1G", processors=2,
                      programs=[shutil.which("setpriv")])


def test_the_default_is_swap_and_harms_no_host_that_only_lends():
    assert play("swap_comes_with_the_agent", "a_host_without_privileges_lends",
                "a_hosts_own_swap_is_not_taken_unasked") == 0


def test_pages_leave_though_the_hosts_swappiness_is_zero():
    """Bug 971."""
    assert play("a_host_that_never_swapped_pages_containers") == 0


@pytest.mark.xfail(raises=KnownFailure, reason="bug 991: without systemd, a modelled host leaves swap open to all")
@pytest.mark.parametrize("kernel, transport", [("6.12", "ublk"), ("6.1", "nbd")])
def test_a_trial_cluster_pages_no_bystander(kernel, transport):
    status = run_checks("real_host.sh", """
        spillway run --agent /var/tmp/cluster/host0/agent.sock --memory 16M -- true
        start_checker bystander hold anonymous 32 in_cgroup lasting 16
        grep -q -x "pswpout 0" /proc/vmstat || exit 3
        finish_checker bystander 137
        """, kernel, [transport], processors=2)
    known_failure_if(status == 3)
    assert status == 0


def test_the_doctor_finds_no_fault_while_swap_comes_on():
    """Bug 996."""
    assert play("the_doctor_may_come_at_once") == 0


def test_a_kubelet_can_always_start_again():
    """Bug 827."""
    assert play("no_swap_comes_under_a_kubelet_that_forbids_it") == 0
