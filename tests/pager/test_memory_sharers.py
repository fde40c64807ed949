"""Processes that share their memory by CLONE_VM. See programs/scenes/memory_sharers.cc."""

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


def play(contain, scene):
    return contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB)


def test_the_helper_steps_aside_and_comes_back_beside_a_sharer(contain):
    assert play(contain, "process_confines_its_threads_beside_a_sharer").finish().status == 0


def test_a_sharer_never_meets_the_poison_that_ends_a_call(contain):
    outcome = play(contain, "sharer_reads_along_with_a_long_call_of_a_new_child").finish()
    assert outcome.status == 0 and "FAILED" not in outcome.log


def test_no_region_is_passed_over_for_good_because_the_helper_has_stepped_aside(contain):
    scene = "process_confines_its_threads_again_and_again_at_the_limit"
    assert play(contain, scene).finish().status == 0


def test_a_spawned_child_does_not_hold_up_the_events_of_threads(contain):
    assert play(contain, "commands_are_spawned_while_many_threads_discard").finish(seconds=12).status == 0


def test_nor_do_children_that_flood_the_queue_with_faults(contain):
    scene = "children_of_vfork_repeat_their_faults_while_many_threads_discard"
    assert play(contain, scene).finish(seconds=60).status == 0
