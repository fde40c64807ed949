"""Processes that share their memory by CLONE_VM. See programs/scenes/memory_sharers.cc."""

from harness import MIB
from harness.program import wait_until
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


def play(contain, scene):
    return contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB)


def test_the_helper_stays_if_it_could_not_come_back(contain):
    scene = "paging_goes_on_after_an_attempt_to_confine_beside_a_sharer"
    assert play(contain, scene).finish().status == 0


def test_a_sharer_never_meets_the_poison_that_ends_a_call(contain):
    """If the sharer is there before the helper, the pager cannot attach, and they stand still."""
    container = play(contain, "sharer_reads_along_with_a_long_call_of_a_new_child")
    wait_until(lambda: not container.running or "stalled" in container.log(), "it has ended", 120)
    assert "FAILED" not in container.log()
