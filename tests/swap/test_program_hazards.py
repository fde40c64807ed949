"""A program can't tell that it is paged. The programs do the checking: see ../programs."""

import errno
import os
import random
import re
import sys

import pytest

from harness import MIB
from harness.cgroup import V2
from harness.checks import KnownFailure, known_failure_if
from harness.memory_testers import TOOLS, WITHOUT_LOCKING
from harness.puppet import PROGRAMS, PUPPET, Puppet
from swap.hazards import HAZARD_LIMIT_MIB, SCENES_THAT_FIT, WITHOUT_RSEQ_ON_V1, all_hazards, hazard

pytestmark = [pytest.mark.swap, pytest.mark.shares_cluster]

NO_ROOM_FOR_A_CALL = re.compile(r"FAILED .*: (Cannot allocate memory|Bad address)\n")
# Nothing bursts beside the calls of these, so they run with rseq and have no excuse on cgroup v1 either.
NEVER_EXCUSED = {
    "ring_writes_and_reads_cold_pages", "a_registered_buffer_stays_the_programs_memory", "guard_through_a_ring",
    "unregister_what_was_never_registered", "move_cold_pages_with_own_userfaultfd",
    "own_userfaultfd_beside_cold_pages", "moves_under_a_debugger", "process_vm_between_cold_pages",
    "pagemap_shows_cold_pages", "shared_anonymous", "shared_memfd", "shared_tmpfs", "shared_system_v",
    "vmsplice_from_cold_pages", "direct_io_on_cold_pages", "fork_and_both_write", "mremap_grow_and_shrink",
    "huge_pages", "seccomp_kills_on_ioctl", "one_large_populate", "one_large_read",
}
ALSO_LINKED_STATICALLY = ["write_then_read", "brk_shrinks_and_grows", "static_data", "fork_and_both_write",
                          "thread_stacks", "exec_forgets_pages"]
ONE_LARGE_FALLOCATE = """
import os, sys
try:
    os.posix_fallocate(os.memfd_create("heap"), 0, int(sys.argv[1]))
except OSError as error:
    sys.exit(error.errno)
"""


def expect_pass(contain, limit_mib, *command, seconds=120):
    may_burst = not V2 and command[1] not in NEVER_EXCUSED
    container = contain(limit_mib * MIB, *(WITHOUT_RSEQ_ON_V1 if may_burst else ()), *command)
    outcome = container.finish(seconds)
    if may_burst and NO_ROOM_FOR_A_CALL.match(outcome.log) and "wrong data" not in outcome.log:
        assert container.host.status()["totals"]["pages_lost"] == 0  # A call that meets one gets EFAULT too.
        pytest.xfail("bug 1351: on cgroup v1, a call can fail while other threads burst")
    assert outcome.status == 0 and "FAILED" not in outcome.log
    assert outcome.report["paged_out_bytes"] > 0


@pytest.mark.parametrize("job", all_hazards() + [hazard(name, "hazards_static") for name in ALSO_LINKED_STATICALLY],
                         ids=lambda job: f"{job.command[0].name}-{job.command[1]}")
def test_hazard(contain, job):
    expect_pass(contain, job.limit_mib, *job.command)


def test_a_hazard_fails_unless_its_pages_were_out(contain):
    outcome = contain(8 * HAZARD_LIMIT_MIB * MIB, *hazard("write_then_read").command).finish()
    assert outcome.status != 0 and "pages were out" in outcome.log


@pytest.mark.parametrize("scene", SCENES_THAT_FIT)
def test_a_program_that_fits_is_left_alone_though_most_of_its_limit_cannot_be_paged(contain, scene):
    assert contain(128 * MIB, PROGRAMS / "scenes", scene, 128).finish().status == 0


@pytest.mark.lengthy
@pytest.mark.timeout(480)  # One thread waits for each page in turn, behind all the other tests' pages.
@pytest.mark.parametrize("program, threads", [("model", 1), ("model", 8), ("model_static", 4)])
def test_random_steps_match_the_model(contain, program, threads):
    seed, limit_mib = os.environ.get("SPILLWAY_TEST_SEED") or random.randrange(10**9), 48
    print(f"SPILLWAY_TEST_SEED={seed}")
    expect_pass(contain, limit_mib, PROGRAMS / program, seed, 3 * limit_mib, threads, 5000 // threads, seconds=420)


def test_a_leak_check_ends(contain):
    """It stops all the threads of its process, and then reads the whole heap."""
    expect_pass(contain, 64, PROGRAMS / "leak_checked", 160)


@pytest.mark.parametrize("tool", TOOLS)
def test_another_memory_tester_passes(contain, tool):
    # stress-ng forgives an OOM kill. The puppet keeps the cgroup alive for it to be counted.
    script = f"{WITHOUT_LOCKING} {TOOLS[tool]} </dev/null >&2; echo $?; exec {PUPPET}"
    container = contain(64 * MIB, *WITHOUT_RSEQ_ON_V1, "sh", "-c", script)
    assert container.process.stdout.readline() == "0\n"
    assert Puppet(container.process).cgroup.oom_kills() == 0
    assert container.finish().report["paged_out_bytes"] > 0


@pytest.mark.xfail(reason="bug 370: the call can fill so small a limit before the agent sees it", raises=KnownFailure)
def test_one_fallocate_can_be_larger_than_the_limit(contain):
    limit = HAZARD_LIMIT_MIB * MIB
    outcome = contain(limit, sys.executable, "-c", ONE_LARGE_FALLOCATE, 2 * limit).finish()
    known_failure_if(outcome.status == errno.ENOMEM)
    assert outcome.status == 0
