"""The flood that takes all memory, beside a small container that nothing shields. See shortage.sh."""

import pytest

from harness.network import private_network
from swap.outside import Donors, flood_source

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_it_is_spared(cleanup, start_cluster):
    cleanup.enter_context(private_network())
    cleanup.enter_context(flood_source())
    donors = Donors(start_cluster(hosts=3, lend="512M", slab="4M", delay_us=0))
    scene = "echo 1000000 1000000 1000000 >/proc/sys/net/ipv4/tcp_mem; overcommit flood_until_killed"
    assert donors.run_guest("shortage.sh", scene, "6.12", "ublk") == 0
