"""The known issues of what a program's calls can notice. See programs/scenes/open_bugs.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, preloading

LIMIT_MIB = 32
OPEN = {
    "futex_calls_write_to_a_cold_page": "bug 43: the kernel does not wait for a pager there",
    "first_sharer_exits_at_once": "bug 127: it has gone before it can be asked for its word",
    "thread_of_glibc_names_another_exit_word": "bug 50: nothing tells of set_tid_address",
    "block_is_moved_after_its_head_was_unmapped_and_mapped_again":
        "bug 78: a new mapping does not merge with a registered one",
    "descriptor_is_replaced_before_its_reader_is_asked": "bug 77: only a thread that has left its call can answer",
    "ignored_signals_come_while_the_first_thread_writes": "bug 59: they cut another thread's call short",
    "child_hears_of_its_parents_death": "bug 254: the helper inherits the child, and may not signal it",
    "group_is_made_nicer_after_root_has_been_given_up": "bug 255: the helper is another user",
    "proc_mem_reads_a_cold_page": "bug 59: /proc/PID/mem does not wait for a pager",
}


@pytest.mark.parametrize("scene", [
    pytest.param(scene, marks=pytest.mark.xfail(reason=reason, strict=False))
    for scene, reason in OPEN.items()])
def test_a_call_ends_as_without_a_pager(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0


@pytest.mark.xfail(reason="bug 97: nothing tells of a container's first such thread", strict=False)
def test_the_first_threads_on_stacks_in_the_heap_can_be_joined(contain, tmp_path):
    stalled = (*preloading("slow_moving"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes",
                        "first_threads_on_stacks_in_the_heap_live_within_one_move", LIMIT_MIB,
                        wrapper=stalled)
    assert container.finish().status == 0


def test_locked_memory_can_grow_beside_a_fork_in_a_child_that_has_its_helper(contain):
    container = contain(LIMIT_MIB * MIB, "env", "IN_A_CHILD=attached", PROGRAMS / "hazards",
                        "locked_mappings_grow_and_move_while_another_thread_forks", LIMIT_MIB)
    assert container.finish(60).status == 0


@pytest.mark.xfail(reason="bug 189: a new child has no userfaultfd that a fork leaves alone", strict=False)
def test_locked_memory_can_grow_beside_a_fork_in_a_forked_child(contain):
    container = contain(LIMIT_MIB * MIB, "env", "IN_A_CHILD=1", PROGRAMS / "hazards",
                        "locked_mappings_grow_and_move_while_another_thread_forks", LIMIT_MIB)
    assert container.finish(10).status == 0
