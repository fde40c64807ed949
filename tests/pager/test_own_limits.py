"""Programs whose own limits, seals or pins are in the way of their helper or their pager."""

import contextlib
import subprocess
import sys
import time

import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS, WITHOUT_SYS_RESOURCE

PREAMBLE = """
import ctypes, mmap, os, resource, struct
libc = ctypes.CDLL(None, use_errno=True)
held = mmap.mmap(-1, 96 << 20, mmap.MAP_PRIVATE)
def fill():
    for at in range(0, len(held), 4096):
        held[at] = at // 4096 % 255 + 1
def check():
    assert all(held[at] == at // 4096 % 255 + 1 for at in range(0, len(held), 4096))
"""
FEW_DESCRIPTORS = """
resource.setrlimit(resource.RLIMIT_NOFILE, {limit})
os.setuid({user})
fill()
if os.fork() != 0:
    assert os.wait()[1] == 0
check()
assert resource.getrlimit(resource.RLIMIT_NOFILE) == {limit}
"""
FEW_DESCRIPTORS_FOR_GOOD = """
resource.setrlimit(resource.RLIMIT_NOFILE, (0, 1024))
PRLIMIT, EPERM, ALLOW = 302, 0x50001, 0x7FFF0000
lines = (0x20, 0, 0, 0), (0x15, 0, 1, PRLIMIT), (6, 0, 0, EPERM), (6, 0, 0, ALLOW)
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *line) for line in lines))
assert libc.prctl(22, 2, struct.pack("HP", len(lines), ctypes.addressof(code))) == 0
fill()
check()
"""
LOCKS_ALL_THAT_IS_NEW = """
resource.setrlimit(resource.RLIMIT_MEMLOCK, (8 << 20, 8 << 20))
os.setuid(54321)
assert libc.mlockall(2) == 0  # MCL_FUTURE
spent = {spent} and mmap.mmap(-1, {spent}, mmap.MAP_PRIVATE)
fill()
check()
assert "VmLck:\\t       0 kB" not in open("/proc/self/status").read()
"""
READ_ONLY = """
fill()
start, size = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(held))), ctypes.c_long(len(held))
assert libc.mprotect(start, size, mmap.PROT_READ) == 0
"""
READ_ONLY_IN_MANY_CHILDREN = """
table = mmap.mmap(-1, 10 << 20, mmap.MAP_PRIVATE)
table[::4096] = b"x" * (len(table) // 4096)
start, size = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(table))), ctypes.c_long(len(table))
assert libc.mprotect(start, size, mmap.PROT_READ) == 0
reading_end, writing_end = os.pipe()
for _ in range(8):
    if os.fork() == 0:
        os.close(writing_end)
        os._exit(len(os.read(reading_end, 1)))
fill()
check()
check()
"""
SEALED = READ_ONLY + """
assert libc.syscall(462, start, size, ctypes.c_long(0)) == 0
print("sealed", flush=True)
check()
"""


@pytest.fixture
def python(contain):
    return lambda program: contain(64 * MIB, sys.executable, "-c", PREAMBLE + program, wrapper=WITHOUT_SYS_RESOURCE)


def expect_paged(container):
    outcome = container.finish(60)
    assert outcome.status == 0 and outcome.report["paged_out_bytes"] > 0


def expect_paged_unless_refused(container, cause):
    wait_until(lambda: not container.running or cause in container.log(), "it ends, or the cause is named")
    known_failure_if(cause in container.log())
    expect_paged(container)


def known(reason):
    return pytest.mark.xfail(reason=reason, raises=KnownFailure, strict=False)


def heard_or_not(unheard):
    return pytest.mark.parametrize("options", [[], pytest.param(["--trust-io-uring"], marks=unheard)],
                                   ids=["heard", "unheard"])


@pytest.mark.parametrize("user", [0, 54321])
def test_a_process_with_a_soft_limit_of_no_descriptors_is_paged(python, user):
    expect_paged(python(FEW_DESCRIPTORS.format(limit=(0, 4), user=user)))


@known("bug 318: the pager will not raise that limit for its helper")
def test_a_process_with_a_hard_limit_of_no_descriptors_is_paged(python):
    expect_paged_unless_refused(python(FEW_DESCRIPTORS.format(limit=(0, 0), user=0)), "RLIMIT_NOFILE")


@known("bug 318: the pager raises no limit that the program's filter keeps it from raising")
def test_a_process_that_may_not_raise_its_soft_limit_is_paged(python):
    expect_paged_unless_refused(python(FEW_DESCRIPTORS_FOR_GOOD), "RLIMIT_NOFILE")


def test_a_process_that_locks_all_new_memory_is_paged(python):
    expect_paged(python(LOCKS_ALL_THAT_IS_NEW.format(spent=0)))


@known("bug 314: the helper's first pages count as locked")
def test_a_process_that_locks_all_new_memory_may_use_up_its_limit(python):
    expect_paged_unless_refused(python(LOCKS_ALL_THAT_IS_NEW.format(spent=8 * MIB)), "RLIMIT_MEMLOCK")


@heard_or_not(known("bug 314: only a pager with a listener hears of the call"))
def test_a_small_process_can_lock_all_its_memory(contain, options):
    outcome = contain(48 * MIB, PROGRAMS / "small_locker", options=options).finish(90)
    known_failure_if("mlockall: Cannot allocate memory" in outcome.log)
    assert outcome.status == 0 and outcome.report["paged_out_bytes"] > 0


@pytest.mark.parametrize("sandbox", ["new-pids", "no-files", "no-threads"])
def test_locking_all_costs_no_helper_that_could_not_come_back(contain, sandbox):
    expect_paged(contain(48 * MIB, PROGRAMS / "small_locker", sandbox, wrapper=WITHOUT_SYS_RESOURCE))


@known("bug 314: a helper that could not come back does not step aside")
def test_a_small_process_in_a_sandbox_can_lock_all_its_memory(contain):
    outcome = contain(48 * MIB, PROGRAMS / "small_locker", "no-files", "must-lock").finish(60)
    known_failure_if("mlockall: Cannot allocate memory" in outcome.log)
    assert outcome.status == 0


@known("bug 337: a signal interrupts the wait for the pager")
def test_no_signal_fails_the_locking_of_all_memory(contain):
    outcome = contain(48 * MIB, PROGRAMS / "small_locker", "timer").finish(60)
    known_failure_if("mlockall: Interrupted system call" in outcome.log)
    assert outcome.status == 0


@pytest.mark.idle
def test_read_only_memory_that_fills_the_limit_is_named_in_the_kill(python):
    outcome = python(READ_ONLY + "check()").finish(90)
    assert outcome.status != 0 and "full of what cannot be paged" in outcome.log and "read-only" in outcome.log


def test_read_only_memory_that_children_share_counts_once(python):
    expect_paged(python(READ_ONLY_IN_MANY_CHILDREN))


@known("bug 319: the kernel lets no page out of such memory")
def test_sealed_read_only_memory_is_paged(python):
    container = python(SEALED)
    assert container.pager.stdout.readline() == "sealed\n"
    with contextlib.suppress(subprocess.TimeoutExpired):
        container.pager.wait(3)
    known_failure_if(container.running)
    expect_paged(container)


@heard_or_not(known("bug 313: only a pager with a listener hears of the call"))
def test_an_xdp_socket_can_have_any_pages(contain, options):
    outcome = contain(64 * MIB, PROGRAMS / "scenes", "cold_or_untouched_pages_are_registered_for_packets", 64,
                      options=options).finish()
    known_failure_if("XDP_UMEM_REG: Bad address" in outcome.log)
    assert outcome.status == 0


def test_an_xdp_socket_can_have_half_the_limit(contain):
    assert contain(64 * MIB, PROGRAMS / "scenes", "half_the_limit_is_registered_for_packets", 64).finish().status == 0


@pytest.mark.idle
@known("bug 313: the pager gives up after 10 s")
def test_an_xdp_socket_can_have_pages_that_are_slow_to_come(contain, cluster):
    container = contain(64 * MIB, PROGRAMS / "scenes", "cold_pages_are_registered_for_packets_on_cue", 64)
    assert container.pager.stdout.readline() == "\n"
    with contextlib.ExitStack() as pauses:
        for donor in cluster[1:]:
            donor.pause()
            pauses.callback(donor.resume)
        print(file=container.pager.stdin, flush=True)
        time.sleep(11)
    outcome = container.finish()
    # The second, if it could pin the first pages.
    known_failure_if(any(f"XDP_UMEM_REG: {error}" in outcome.log for error in ("Bad address", "Cannot allocate memory")))
    assert outcome.status == 0
