"""Dead pages that stay where the kernel cannot be swept. Every byte is checked all the same."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long, pytest.mark.timeout(660)]

MANY_ARE_DEAD = 84


def play(scene, settings):
    status = run_checks("sweep.sh", (HERE / "unswept.sh").read_text() + scene, "6.12", ["ublk"],
                        processors=2, seconds=600,
                        cluster=["--slab", "256K", "--delay-us", "0", "--set", f'engine="swap"\n{settings}'])
    known_failure_if(status == MANY_ARE_DEAD)
    assert status == 0


@pytest.mark.xfail(raises=KnownFailure, reason="bug 845: a renewal needs a second area")
def test_dead_pages_leave_a_single_area():
    play("kill_one_of_two_in_one_area", "swap_areas=1")


@pytest.mark.xfail(raises=KnownFailure, reason="bug 840: only a container's end starts a renewal")
def test_a_jobs_own_dead_pages_leave_it_room():
    play("sift_in_a_small_pool", 'borrow_limit="160M"\ndisk_limit="0"')
