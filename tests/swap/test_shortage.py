"""A whole host runs short of memory, with donors that are outside it. See shortage.sh."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.network import private_network
from swap.outside import Donors, flood_source, meeting_place

pytestmark = pytest.mark.guest


@pytest.fixture
def start_donors(cleanup, start_cluster):
    for surrounding in (private_network, flood_source, meeting_place):
        cleanup.enter_context(surrounding())
    return lambda count: Donors(start_cluster(hosts=count, lend="512M", slab="4M", delay_us=0))


@pytest.mark.parametrize("kernel, transport", [
    ("6.12", "ublk"),
    *(pytest.param(*pair, marks=pytest.mark.repeats)
      for pair in [("6.12", "nbd"), ("7.x", "ublk")])])
def test_a_flood_that_takes_all_memory_ends_in_a_kill(start_donors, kernel, transport):
    assert start_donors(3).run_guest("shortage.sh", "a_flood_takes_all_memory", kernel, transport) == 0


@pytest.mark.repeats
@pytest.mark.parametrize("kernel, transport", [
    pytest.param("6.12", "ublk", id="v2"),
    pytest.param("6.1", "nbd", id="v1")])
def test_a_shortage_under_a_flood_within_the_usual_limit_ends(start_donors, kernel, transport):
    assert start_donors(3).run_guest("shortage.sh", "overcommit flood 40", kernel, transport) == 0


@pytest.mark.repeats
def test_pages_move_while_sockets_are_at_their_limit(start_donors):
    assert start_donors(3).run_guest("shortage.sh", "pages_while_sockets_are_at_their_limit", "6.12", "ublk") == 0


def test_pages_move_while_others_hold_the_locks_of_its_folders(start_donors):
    assert start_donors(3).run_guest("shortage.sh", "pages_while_folders_are_locked", "6.12", "ublk") == 0


def test_silent_donors_kill_nobody_and_an_eater_only_itself(start_donors):
    scene = "start_paging; silent_donors_kill_nobody; eat_all_memory; finish_paging"
    assert start_donors(3).run_guest("shortage.sh", scene, "6.12", "ublk", disk_limit=0) == 0


@pytest.mark.repeats
@pytest.mark.parametrize("memory", ["448M", "384M"])
def test_two_hosts_that_lend_to_each_other_do_not_deadlock(start_donors, memory):
    """Each page-out needs the other guest: there is one donor besides, and no local disk."""
    donors = start_donors(1)

    def run(number, other):
        return donors.run_guest("shortage.sh", "lends_while_both_are_short", "6.12", "ublk", number, other,
                                memory, lend="128M", headroom="1M", pressure_percent=0, disk_limit=0)

    with ThreadPoolExecutor() as guests:
        assert list(guests.map(run, [1, 2], [2, 1])) == [0, 0]
