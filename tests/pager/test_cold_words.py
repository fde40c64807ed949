"""The words that the kernel writes to without waiting for a pager, where the pager misses them.

See programs/scenes/cold_words.cc. Each scene may fail, but only in its own way.
"""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, preloading

LIMIT_MIB = 32
FAULT = "futex: Bad address"
NOT_CLEARED = "the word was not cleared"
OPEN = {
    "futex_calls_write_to_a_cold_page": (FAULT, "bug 43: nothing tells of the call"),
    "deep_handler_interrupts_a_wait_for_a_priority_inheriting_mutex":
        (FAULT, "bug 43: the wait lies too far up the stack"),
    "first_waits_for_priority_inheriting_mutexes_begin_again_within_one_move":
        (FAULT, "bug 43: nothing tells of a container's first such wait"),
    "first_robust_mutexes_are_locked_and_left_within_one_move":
        ("the mutex was not marked", "bug 50: nothing tells of a container's first such mutex"),
    "thread_of_glibc_names_another_exit_word": (NOT_CLEARED, "bug 50: nothing tells of set_tid_address"),
    "first_threads_on_stacks_in_the_heap_live_within_one_move":
        (NOT_CLEARED, "bug 97: nothing tells of a container's first such thread"),
    "first_sharer_exits_at_once": (NOT_CLEARED, "bug 127: it has gone before it can be asked for its word"),
    "sharer_has_its_exit_word_in_shared_memory":
        (NOT_CLEARED, "bug 127: it is asked only when private pages leave"),
}


@pytest.mark.parametrize("scene", OPEN)
def test_the_kernel_can_write_to_its_word(contain, tmp_path, scene):
    stalled = (*preloading("slow_moving"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    complaint, reason = OPEN[scene]
    for _ in range(3):  # Some of the scenes miss their moment every other time.
        outcome = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB,
                          wrapper=stalled if scene.endswith("within_one_move") else ()).finish()
        if complaint in outcome.log:
            pytest.xfail(reason)
        assert outcome.status == 0
