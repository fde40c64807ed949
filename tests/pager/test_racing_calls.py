"""Other threads act on a call while the pager completes it. See programs/scenes/racing_calls.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.parametrize("scene", [
    "exec_comes_while_records_are_mended", "another_thread_takes_a_rings_completions",
    pytest.param("ring_is_waited_for_beside_another_thread", marks=pytest.mark.xfail(
        reason="bug 171: the wait is not taken up again", strict=False)),
    pytest.param("recvmmsg_leaves_no_gap_in_a_busy_stream", marks=pytest.mark.xfail(
        reason="bug 170: only the last record is completed", strict=False))])
def test_no_harm_is_done(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0
