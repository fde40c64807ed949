"""Dead pages leave a kernel that cannot be swept, whatever state the host is in. See renewal.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import FELL_BEHIND, HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.timeout(660)]


def play(scene, kernel="6.12", lend="256M", processors=2, **options):
    commands = "".join((HERE / name).read_text() for name in ("unswept.sh", "renewal.sh")) + scene
    cluster = ["--slab", "256K", "--lend", lend, "--delay-us", "0", "--set", 'engine="swap"\ndisk_limit="0"\nreserve_percent=0']
    status = run_checks("sweep.sh", commands, kernel, ["nbd" if kernel == "6.1" else "ublk"],
                        processors=processors, seconds=600, cluster=cluster, **options)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0


@pytest.mark.long
@pytest.mark.parametrize("kernel", ["6.1", "6.12", "7.x"])
def test_a_job_whose_dead_pages_have_filled_the_pool_goes_on(kernel):
    play("fill_the_pool_with_dead_pages; finish_sifting", kernel, lend="48M")


@pytest.mark.long
def test_the_next_agent_frees_the_pages_of_a_container_that_ended_meanwhile():
    play("a_container_ends_while_the_agent_is_away")


@pytest.mark.long
def test_a_renewal_keeps_a_container_to_its_limit_without_an_agent():
    play("the_limit_holds_throughout_without_an_agent")


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 840: only the agent starts a renewal")
def test_a_full_pool_is_renewed_while_the_agent_is_paused():
    play("a_full_pool_is_renewed_without_an_agent", lend="48M")


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 360: a renewal moves every live page")
def test_dead_pages_leave_a_slow_host_within_30_seconds():
    commands = (HERE / "unswept.sh").read_text() + "kill_one_of_two anonymous true; conclude"
    status = run_checks("sweep.sh", commands, "6.12", ["ublk"], processors=1, instruction_ns=8, seconds=600,
                        cluster=["--slab", "256K", "--delay-us", "0", "--set", 'engine="swap"'])
    known_failure_if(status == FELL_BEHIND)
    assert status == 0


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 444: swapoff reads one page at a time")
def test_dead_pages_leave_within_30_seconds_beside_a_small_busy_survivor():
    play("a_container_ends_beside_one_that_pages_hard", processors=1, instruction_ns=4)
