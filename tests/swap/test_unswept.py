"""Dead pages leave where the kernel cannot be swept. Every byte is checked too."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long, pytest.mark.timeout(660)]


def play(scene, settings):
    status = run_checks("sweep.sh", (HERE / "unswept.sh").read_text() + scene, "6.12", ["ublk"],
                        processors=2, seconds=600,
                        cluster=["--slab", "256K", "--delay-us", "0", "--set", f'engine="swap"\n{settings}'])
    assert status == 0


def test_dead_pages_leave_a_single_area():
    play("kill_one_of_two_in_one_area", "swap_areas=1")


def test_a_jobs_own_dead_pages_leave_it_room():
    play("sift_in_a_small_pool", 'borrow_limit="160M"\ndisk_limit="0"')
