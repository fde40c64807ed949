"""When a host that is not modelled turns swap on, and when it only lends. See default_engine.sh."""

import shutil

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


def play(*scenes, kernel="6.12"):
    commands = (HERE / "default_engine.sh").read_text() + "\n".join(scenes)
    return run_checks("real_host.sh", commands, kernel, ["ublk"], cluster=None, memory="1G", processors=2,
                      programs=[shutil.which("setpriv")])


def test_the_default_is_swap_and_harms_no_host_that_only_lends():
    assert play("swap_comes_with_the_first_container", "a_host_without_privileges_lends",
                "a_hosts_own_swap_is_not_taken_unasked") == 0


def test_pages_leave_though_the_hosts_swappiness_is_zero():
    """Bug 971."""
    assert play("a_host_that_never_swapped_pages_containers") == 0


def test_a_kubelet_can_always_start_again():
    """Bug 827."""
    assert play("no_swap_comes_under_a_kubelet_that_forbids_it") == 0


def test_a_change_to_the_pager_pages_nobody_else():
    """Bug 812."""
    assert play("swap_stays_fenced_after_a_change_to_the_pager", kernel="7.x") == 0
