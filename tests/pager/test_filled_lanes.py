"""What a program puts in the staging area is no moved page. See programs/scenes/filled_lanes.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.alone
@pytest.mark.parametrize("how", ["read", "locked", "written"])
def test_filling_the_lanes_of_a_stopped_helper_changes_no_page(contain, tmp_path, how):
    stalled = ("env", f"LD_PRELOAD={PROGRAMS}/libslow_moving.so:{PROGRAMS}/libslow_scanning.so",
               f"STALL_TRIGGER={tmp_path / 'trigger'}")
    outcome = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes",
                      f"lanes_are_{how}_while_the_helper_is_stopped", LIMIT_MIB,
                      wrapper=stalled).finish()
    assert outcome.status == 0
    assert outcome.report["lost_pages"] == 0
