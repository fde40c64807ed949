"""A debugger inside the container. See programs/scenes/debuggers.cc."""

import pytest

from harness import MIB
from harness.puppet import PROGRAMS

SCENES = PROGRAMS / "scenes"
VISIT = """
"$0" waits_for_gdb "$1" | {
  read _
  program=$(pgrep -P $$ -x scenes)
  gdb -nx -batch -iex 'maint set worker-threads 0' -iex 'set debug-file-directory /none' \
    -readnever -p $program -ex "shell $0 neighbour_fills_a_memfd $1" \
    -ex 'break usleep' -ex continue -ex detach
  status=$?
  kill $program
  exit $status
}
"""


@pytest.mark.idle
def test_gdb_can_continue_after_the_container_has_needed_its_helper(contain):
    limit_mib = 180
    container = contain(limit_mib * MIB, "sh", "-c", VISIT, SCENES, limit_mib)
    outcome = container.finish()
    assert outcome.status == 0
    assert "Breakpoint 1," in outcome.output and "SIGSTOP" not in outcome.output


@pytest.mark.xfail(reason="bug 286: the pager traces the child just then", strict=False)
def test_a_newborn_child_can_ask_to_be_traced(contain):
    container = contain(32 * MIB, SCENES, "newborn_children_ask_to_be_traced", 32)
    assert container.finish(seconds=60).status == 0
