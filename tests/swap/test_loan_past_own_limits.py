"""See scenes/loan_past_own_limits.sh and scenes/loan_past_swap_size.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS, play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1193: now and then, the last few MiB of the loan stay out")
def test_loan_past_own_limits():
    play("loan_past_own_limits")


def test_loan_past_swap_size():
    play("loan_past_swap_size")


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1244: a job that is frozen for want of swap keeps the end of its loan")
def test_loan_past_swap_size_on_cgroup_v1():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", "loan_past_swap_size"))
    status = run_checks("real_host.sh", commands, "6.1", ["nbd"], cluster=None, memory="1500M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
