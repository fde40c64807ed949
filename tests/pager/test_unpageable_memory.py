"""A program that fits its limit goes on, though most of the limit cannot be paged."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

NEVER_LEFT_ALONE = 99


@pytest.mark.parametrize("scene", ["small_heap_beside_locked_memory",
                                   "small_heap_beside_a_written_private_file",
                                   "burst_after_most_of_the_limit_was_locked"])
def test_the_reserve_leaves_room_for_a_small_heap(contain, scene):
    assert contain(128 * MIB, PROGRAMS / "scenes", scene, 128).finish().status == 0


def test_so_it_does_beside_pinned_memory(contain):
    status = contain(128 * MIB, "env", "PATIENCE=4", PROGRAMS / "scenes", "small_heap_beside_pinned_memory",
                     128).finish().status
    if status == NEVER_LEFT_ALONE:
        pytest.xfail("bug 321: pinned pages are taken for pageable")
    assert status == 0


def test_so_it_does_for_a_heap_of_over_an_eighth_of_the_limit(contain):
    status = contain(128 * MIB, "env", "PATIENCE=4", PROGRAMS / "scenes", "larger_heap_beside_locked_memory",
                     128).finish().status
    if status == NEVER_LEFT_ALONE:
        pytest.xfail("bug 321: the rest is kept as a reserve against bursts")
    assert status == 0
