"""The compressed tier is the kernel's zswap, which cgroup v2 charges to the job."""

import pytest

from harness.vm import run_in_vm
from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


@pytest.mark.long
@pytest.mark.parametrize("kernel", ["6.12-generic", "7.x"])
def test_cgroup_v2_charges_the_tier(kernel):
    assert run_checks("host_tuning.sh", "the_tier_is_charged", kernel, ["ublk"], memory="1500M",
                      cluster=["--set", 'engine = "swap"\ncompressed_tier = true']) == 0


def test_a_kernel_that_cannot_empty_the_tier_goes_without_it():
    """Linux 6.1 has no shrinker for zswap (bug 2124)."""
    script = "".join((HERE / name).read_text() for name in ("guest.sh", "host_tuning.sh"))
    assert run_in_vm(script + "the_tier_does_not_fill_the_limit", kernel="6.1-generic", loadable_modules=["nbd"],
                     memory="1500M", processors=2, cluster=["--set", 'engine = "swap"\ncompressed_tier = true']) == 0
