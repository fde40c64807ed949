"""Programs that exec, or restrict themselves, at a moment that is awkward for the pager."""

import subprocess
import sys

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS, WITHOUT_SYS_RESOURCE, kernel_has_guards

PREAMBLE = """
import ctypes, mmap, os, resource, sys
libc = ctypes.CDLL(None, use_errno=True)
def fill(memory):
    for at in range(0, len(memory), 4096):
        memory[at] = 1
def mapped_bytes():
    return int(open("/proc/self/statm").read().split()[0]) * 4096
held = mmap.mmap(-1, 96 << 20, mmap.MAP_PRIVATE)
"""
STRICT = """
fill(memoryview(held)[:52 << 20])
libc.prctl(22, 1, 0, 0, 0)
os.write(1, b"strict\\n")
os.read(0, 1)
os.write(1, b"alive\\n")
libc.syscall(60, 0)
"""
AS_ANOTHER_USER = """
soft = mapped_bytes() + (1 << 20)
resource.setrlimit(resource.RLIMIT_AS, (soft, {hard}))
os.setuid(54321)
fill(held)
assert resource.getrlimit(resource.RLIMIT_AS) == (soft, {hard})
"""
FORKS_AT_ITS_LIMIT = """
fill(held)
size = mapped_bytes()
resource.setrlimit(resource.RLIMIT_AS, (size - (20 << 20), size {}))
if os.fork() == 0:
    fill(held)
    os._exit(0)
os._exit(os.wait()[1] != 0)
"""
IS_CONFINED_BY_ITS_PARENT = """
ready, confined = os.pipe(), os.pipe()
if libc.syscall(56, 0x200 | 17, 0, 0, 0, 0) == 0:  # clone(CLONE_FS | SIGCHLD)
    os.setuid(54321)
    libc.prctl(4, 1, 0, 0, 0)  # PR_SET_DUMPABLE
    os.chdir("/tmp")
    fill(held)
    assert os.getcwd() == "/tmp" and len(os.listdir("/proc/self/task")) == 2
    os.write(ready[1], b".")
    os.read(confined[0], 1)
    os._exit(any(os.path.exists(f"/self/task/{task}/root/etc") for task in os.listdir("/self/task")))
os.read(ready[0], 1)
os.chroot("/proc")
os.chdir("/")
os.write(confined[1], b".")
os._exit(os.wait()[1] != 0)
"""


@pytest.fixture
def python(contain):
    return lambda program, **options: contain(64 * MIB, sys.executable, "-c", PREAMBLE + program, **options)


@pytest.mark.parametrize("scene", ["exec_comes_while_a_ring_is_set_up", "rings_are_made_while_threads_come_and_go",
                                   "ring_is_made_while_another_thread_waits_for_its_vfork_child",
                                   *["no_ring_is_made_beside_a_thread_that_cannot_be_stopped"] * kernel_has_guards()])
def test_a_ring_goes_to_the_program_that_asked(contain, scene):
    assert contain(128 * MIB, PROGRAMS / "scenes", scene, 128).finish().status == 0


def test_a_process_in_strict_mode_is_left_alone(cleanup, cluster, tmp_path):
    cgroup = cleanup.enter_context(Cgroup.create(64 * MIB))
    program = cleanup.enter_context(subprocess.Popen(
        cgroup.wrap([sys.executable, "-c", PREAMBLE + STRICT]), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    cleanup.callback(program.kill)
    assert program.stdout.readline() == "strict\n"
    log = tmp_path / "log"
    pager = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path],
        stderr=cleanup.enter_context(log.open("w"))))
    cleanup.callback(pager.kill)
    wait_until(lambda: program.poll() is not None or "SECCOMP_MODE_STRICT" in log.read_text(), "the pager has tried")
    assert program.communicate("\n", timeout=60)[0] == "alive\n"


def test_a_forked_child_is_paged_if_its_hard_limit_just_holds_a_helper(python):
    assert python(FORKS_AT_ITS_LIMIT.format("+ 16384"), wrapper=WITHOUT_SYS_RESOURCE).finish(60).status == 0


def test_the_log_tells_when_another_users_address_limit_is_in_the_way(python):
    container = python(AS_ANOTHER_USER.format(hard="soft"), wrapper=WITHOUT_SYS_RESOURCE)
    wait_until(lambda: "RLIMIT_AS" in container.log(), "the cause is named")


def test_another_users_soft_address_limit_may_be_used_up(python):
    assert python(AS_ANOTHER_USER.format(hard=-1), wrapper=WITHOUT_SYS_RESOURCE).finish(60).status == 0


@pytest.mark.xfail(reason="bug 224: the pager may not raise that limit for its helper",
                   raises=KnownFailure, strict=False)
def test_any_address_limit_may_be_used_up(python):
    program = FORKS_AT_ITS_LIMIT.format("- (20 << 20)")
    container = python(program, wrapper=WITHOUT_SYS_RESOURCE)
    wait_until(lambda: "RLIMIT_AS" in container.log() or not container.running, "the pager has tried", seconds=60)
    known_failure_if("RLIMIT_AS" in container.log())
    assert container.finish().status == 0


def test_the_helpers_root_is_no_way_out_of_a_chroot_by_a_sharer(python):
    assert python(IS_CONFINED_BY_ITS_PARENT).finish(60).status == 0
