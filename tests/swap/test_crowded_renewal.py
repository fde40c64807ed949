"""A renewal of the swap areas in a pool that is nearly full. See crowded_renewal.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long, pytest.mark.timeout(660)]


@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="bug 1120: a renewal fills the pool itself")
def test_a_renewal_in_a_nearly_full_pool_keeps_an_idle_job_under_its_parents_limit():
    scenes = "".join((HERE / name).read_text() for name in ("unswept.sh", "crowded_renewal.sh"))
    cluster = ["--slab", "256K", "--lend", "56M", "--delay-us", "0", "--set", 'engine="swap"\ndisk_limit="0"']
    status = run_checks("sweep.sh", scenes + "a_neighbour_ends_in_a_nearly_full_pool", "6.12", ["ublk"],
                        processors=2, seconds=600, cluster=cluster)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
