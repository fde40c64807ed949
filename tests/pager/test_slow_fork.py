"""A fork may begin before the pager attaches, and end after it has looked for a mapping's sharers."""

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS

SCENE = (PROGRAMS / "scenes", "shared_memory_has_a_child_that_was_being_forked_as_paging_began", 48)


def test_its_child_reads_no_zeros_in_shared_memory(contain):
    assert contain(48 * MIB, *SCENE).finish().status == 0


@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="bug 1251: nobody waits for that parent's fork")
def test_nor_if_the_parent_has_unmapped_it_meanwhile(contain):
    outcome = contain(48 * MIB, "env", "UNMAP=1", *SCENE).finish()
    known_failure_if("the page starts like zeros" in outcome.log)
    assert outcome.status == 0
