"""Dead pages leave a kernel that cannot be swept, whatever state the host is in. See renewal.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.timeout(660)]


def play(scene, kernel="6.12", lend="256M"):
    commands = "".join((HERE / name).read_text() for name in ("unswept.sh", "renewal.sh")) + scene
    cluster = ["--slab", "256K", "--lend", lend, "--delay-us", "0", "--set", 'engine="swap"\ndisk_limit="0"']
    assert run_checks("sweep.sh", commands, kernel, ["nbd" if kernel == "6.1" else "ublk"],
                      processors=2, seconds=600, cluster=cluster) == 0


@pytest.mark.parametrize("kernel", ["6.12", *(pytest.param(each, marks=pytest.mark.long) for each in ("6.1", "7.x"))])
def test_a_job_whose_dead_pages_have_filled_the_pool_goes_on(kernel):
    play("a_full_pool_is_renewed", kernel, lend="48M")


@pytest.mark.long
def test_the_next_agent_frees_the_pages_of_a_container_that_ended_meanwhile():
    play("a_container_ends_while_the_agent_is_away")


@pytest.mark.long
def test_a_renewal_keeps_a_container_to_its_limit_without_an_agent():
    play("the_limit_holds_throughout_without_an_agent")
