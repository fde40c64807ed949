"""Turning swap off in ways that could cost pages or hang programs, and so in guests."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest

SMALL_POOL = ["--hosts", "3", "--racks", "3", "--lend", "12M", "--slab", "1M",
              "--set", 'engine = "swap"\nswap_areas = 2\ndisk_limit = 0']


@pytest.mark.parametrize("transport, checks", [
    ("ublk", "swap_off_in_a_full_pool; swapoff_by_hand; swap_off_is_killed"),
    ("nbd", "swap_off_in_a_full_pool"),
    ("loop", "swap_off_in_a_full_pool")], ids=["ublk", "nbd", "loop"])
def test_no_program_is_harmed(transport, checks):
    assert run_checks("handling.sh", checks, "6.12", [transport], cluster=SMALL_POOL) == 0
