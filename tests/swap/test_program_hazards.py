"""A program can't tell that it is paged. The programs do the checking: see ../programs/hazards.

These are the hazards that ask nothing of the pager's own parts, one or two of each kind.
"""

import errno
import sys

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.container import Container
from harness.puppet import PROGRAMS

pytestmark = pytest.mark.swap

LIMIT_MIB = 16
HAZARDS = {
    "io_uring": ["ring_writes_and_reads_cold_pages", "a_registered_buffer_stays_the_programs_memory",
                 "guard_through_a_ring"],
    "own_userfaultfd": ["unregister_what_was_never_registered", "move_cold_pages_with_own_userfaultfd",
                        "own_userfaultfd_beside_cold_pages"],
    "debuggers": ["moves_under_a_debugger", "process_vm_between_cold_pages", "pagemap_shows_cold_pages"],
    "shared_memory": ["shared_anonymous", "shared_memfd", "shared_tmpfs", "shared_system_v"],
    "kernel_access": ["vmsplice_from_cold_pages", "direct_io_on_cold_pages"],
    "processes": ["fork_and_both_write", "mremap_grow_and_shrink", "huge_pages", "seccomp_kills_on_ioctl"],
}
ONE_LARGE_FALLOCATE = """
import os, sys
try:
    os.posix_fallocate(os.memfd_create("heap"), 0, int(sys.argv[1]))
except OSError as error:
    sys.exit(error.errno)
"""


@pytest.fixture
def contain(cluster, cleanup):
    return lambda *command: cleanup.enter_context(Container(cluster[0], LIMIT_MIB * MIB, command))


@pytest.mark.parametrize("kind", HAZARDS)
def test_hazards_side_by_side(contain, kind):
    containers = {name: contain(PROGRAMS / "hazards", name, LIMIT_MIB) for name in HAZARDS[kind]}
    for name, container in containers.items():
        outcome = container.finish()
        assert outcome.status == 0 and "FAILED" not in outcome.log, f"{name}: {outcome.log}"
        assert outcome.report["paged_out_bytes"] > 0, name


@pytest.mark.xfail(reason="bug 370: the call can fill so small a limit before the adviser sees it", raises=KnownFailure)
def test_one_fallocate_can_be_larger_than_the_limit(contain):
    outcome = contain(sys.executable, "-c", ONE_LARGE_FALLOCATE, 2 * LIMIT_MIB * MIB).finish()
    known_failure_if(outcome.status == errno.ENOMEM)
    assert outcome.status == 0
