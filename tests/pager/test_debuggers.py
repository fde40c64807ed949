"""A debugger inside the container. See programs/scenes/debuggers.cc."""

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS, preloading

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


VISIT_WHILE_STOPPED = """
"$0" waits_for_gdb "$1" | {
  read _
  program=$(pgrep -P $$ -x scenes)
  kill -STOP $program
  until grep -q 'State:.T' /proc/$program/status; do sleep 0.05; done
  gdb -nx -batch -iex 'maint set worker-threads 0' -iex 'set debug-file-directory /none' \
    -readnever -p $program -ex "shell $0 neighbour_fills_a_memfd $1 && echo filled" -ex 'shell kill -KILL $PPID'
  kill -KILL $program
}
"""


@pytest.mark.idle
def test_a_neighbour_gets_room_while_gdb_has_a_process_that_was_stopped(contain):
    limit_mib = 180
    assert "filled" in contain(limit_mib * MIB, "sh", "-c", VISIT_WHILE_STOPPED, SCENES, limit_mib).finish().output


@pytest.mark.repeats
@pytest.mark.xfail(reason="bug 331: with a SIGSTOP pending, gdb loses the helper", raises=KnownFailure, strict=False)
def test_gdb_keeps_the_helper_of_a_process_that_was_stopped(contain):
    limit_mib = 180
    outcome = contain(limit_mib * MIB, "sh", "-c", VISIT_WHILE_STOPPED, SCENES, limit_mib).finish()
    assert "filled" in outcome.output
    known_failure_if("has been made to let go" in outcome.log)


ASKING = ("env", "-u", "LD_PRELOAD", SCENES, "newborn_children_ask_to_be_traced", 32)


def test_a_newborn_child_can_ask_to_be_traced(contain):
    container = contain(32 * MIB, *ASKING, wrapper=preloading("awkward_stops"))
    assert container.finish(seconds=60).status == 0


def test_so_it_can_under_attach(run_attached, capfd):
    status = run_attached(32 * MIB, ASKING, wrapper=preloading("awkward_stops"))
    if status != 0 and "Operation not permitted" in capfd.readouterr().err:
        pytest.xfail("bug 286: the pager does not hear of the call, and traces the child just then")
    assert status == 0
