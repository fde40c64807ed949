"""The adviser on both versions of cgroups, and with a swap server that stalls. See adviser.sh."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest

SWAP = ["--set", 'engine = "swap"\ncompressed_tier = false']
SIZES = "holds_the_limit_and_the_total; pages_nothing_of_one_that_fits; lets_go; keeps_out_of_zswap"
TROUBLES = "waits_for_a_stalled_device; has_a_new_agent_while_the_device_stalls; outlives_the_hosts_swap"


@pytest.mark.parametrize("checks", [SIZES, TROUBLES], ids=["sizes", "troubles"])
@pytest.mark.parametrize("kernel, transport", [
    ("6.12-generic", "ublk"),
    *(pytest.param(*pair, marks=pytest.mark.repeats) for pair in [("6.1-generic", "nbd"), ("7.x", "loop")])])
def test_the_adviser(kernel, transport, checks):
    assert run_checks("adviser.sh", checks, kernel, [transport], cluster=SWAP, processors=2) == 0
