"""mremap() moves locked memory and extends it by more than the pager has room for."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 64


def grow(contain, how, hazard="move_and_extend_a_locked_mapping"):
    return contain(LIMIT_MIB * MIB, "env", "GROWTH_MIB=32", f"{how}=1", PROGRAMS / "hazards",
                   hazard, LIMIT_MIB).finish()


def test_all_of_it_is_resident_at_once_though_it_is_read_only(contain):
    hazard = "locked_window_on_shared_memory_is_duplicated_over_more_than_the_reserve"
    assert grow(contain, "READ_ONLY", hazard).status == 0


@pytest.mark.parametrize("how", ["DEBUGGED", "FILTERED", "SIGNALS"])
def test_so_it_is_though_its_thread_cannot_be_made_to_fill_it(contain, how):
    outcome = grow(contain, how)
    if "not all of it is in memory" in outcome.log:
        pytest.xfail("bug 101: the rest comes when it is touched")
    assert outcome.status == 0
