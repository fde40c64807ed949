"""The compressed tier is the kernel's zswap, which cgroup v2 charges to the job."""

import pytest

from swap.guests import run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("kernel", ["6.12-generic", "7.x"])
def test_cgroup_v2_charges_the_tier(kernel):
    assert run_checks("host_tuning.sh", "the_tier_is_charged", kernel, ["ublk"], memory="1500M",
                      cluster=["--set", 'engine = "swap"\ncompressed_tier = true']) == 0
