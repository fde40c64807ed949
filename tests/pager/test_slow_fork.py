"""A fork may begin before the pager attaches, and end after it has looked for a mapping's sharers."""

from harness import MIB
from harness.puppet import PROGRAMS


def test_its_child_reads_no_zeros_in_shared_memory(contain):
    scene = "shared_memory_has_a_child_that_was_being_forked_as_paging_began"
    assert contain(48 * MIB, PROGRAMS / "scenes", scene, 48).finish().status == 0
