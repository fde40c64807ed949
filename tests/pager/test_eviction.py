"""Eviction copes with whatever the program does to its own process. See programs/scenes."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 64


def play(contain, scene, **options):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB, **options)
    outcome = container.finish()
    assert outcome.status == 0
    assert "FAILED" not in outcome.log and "critical" not in outcome.log
    assert outcome.report["paged_out_bytes"] > 0 and outcome.report["lost_pages"] == 0
    return outcome


@pytest.mark.parametrize("scene", ["all_is_locked_during_evictions",
                                   "pages_that_are_locked_on_fault_stay"])
def test_mlockall_loses_nothing_and_holds(contain, scene):
    play(contain, scene)
