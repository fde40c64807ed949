"""Other threads act on a call while the pager completes it. See programs/scenes/racing_calls.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.parametrize("scene", [
    "exec_comes_while_records_are_mended", "another_thread_takes_a_rings_completions"])
def test_no_harm_is_done(contain, scene):
    assert contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB).finish().status == 0
