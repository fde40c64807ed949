"""The priority of the threads that serve the areas. See priorities.sh."""

import pytest

from harness.network import private_network
from swap.guests import HERE
from swap.outside import Donors

# It takes two to four minutes, and can run out of time: bug 1541.
pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_host_that_had_plenty_runs_out_of_memory_and_goes_on_paging(cleanup, start_cluster):
    cleanup.enter_context(private_network())
    donors = Donors(start_cluster(hosts=3, lend="512M", slab="4M", delay_us=0))
    scene = (HERE / "priorities.sh").read_text() + "priorities_follow_the_memory"
    assert donors.run_guest("shortage.sh", scene, "6.12", "ublk", memory="5G") == 0
