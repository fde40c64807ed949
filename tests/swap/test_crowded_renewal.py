"""A renewal of the swap areas in a pool that is nearly full, or was full a moment ago. See crowded_renewal.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long, pytest.mark.timeout(660)]


def play(scene, kernel="6.12", processors=2, **options):
    scenes = "".join((HERE / name).read_text() for name in ("unswept.sh", "crowded_renewal.sh"))
    cluster = ["--slab", "256K", "--delay-us", "0", "--set", 'engine="swap"\ndisk_limit="0"\nreserve_percent=0']
    return run_checks("sweep.sh", scenes + scene, kernel, ["nbd" if kernel == "6.1" else "ublk"],
                      processors=processors, seconds=600, cluster=cluster, **options)


def test_a_renewal_without_room_fills_neither_the_pool_nor_a_parents_limit():
    assert play("a_neighbour_ends 60 7; check_the_survivor") == 0


def test_a_renewal_with_room_for_one_area_goes_ahead():
    assert play("a_neighbour_ends 60 17; has_logged 'were renewed'; check_the_survivor") == 0


def test_limits_do_not_give_way_to_a_passing_lack_of_room():
    assert play("a_lack_of_room_passes", "6.1", processors=1, instruction_ns=4) == 0


@pytest.mark.xfail(raises=KnownFailure, reason="bug 460: the pages of an area that is being renewed must go somewhere")
def test_a_renewal_in_a_full_pool_keeps_a_job_to_its_limit():
    status = play("a_renewal_has_no_room")
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
