"""The kernel's settings that are changed while swap is on. See host_tuning.sh."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest


def test_the_host_has_huge_pages_only_while_swap_is_on():
    checks = ("huge_pages_leave_whole_until_swap_is_off; the_operators_choices_stay; "
              "recovery_restores_the_host")
    assert run_checks("host_tuning.sh", checks, "6.12", ["ublk"],
                      cluster=["--set", 'engine = "swap"\nswap_areas = 1\nhuge_page_size = "64K"']) == 0


@pytest.mark.long
def test_a_sparse_job_takes_no_more_memory_by_default():
    """Bug 464."""
    commands = "echo madvise >$HUGE/enabled; spillway run --memory 16M --total 24M -- sparse_writer"
    assert run_checks("host_tuning.sh", commands, "6.12", ["ublk"], cluster=["--set", 'engine = "swap"']) == 0
