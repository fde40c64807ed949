"""The first server of a swap starts, whatever becomes of its ublk devices' numbers. See first_start.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("kernel", ["6.12", "7.x"])
def test_it_does_not_wait_for_a_number_that_stays_taken(kernel):
    assert run_checks("server_faults.sh", (HERE / "first_start.sh").read_text() + "a_number_stays_taken", kernel, ["ublk"],
                      processors=2, cluster=["--slab", "4M", "--delay-us", "0", "--set", 'engine = "swap"']) == 0
