"""Calls that need more memory at once than the reserve has."""

import signal
import sys
import tempfile
import time

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if

POPULATE_IN_A_YOUNG_CHILD = """
import mmap, os, sys
POPULATE_READ = 22
held = mmap.mmap(-1, 160 << 20, mmap.MAP_PRIVATE)
for at in range(0, len(held), 4096):
    held[at] = 1
if os.fork() == 0:
    held.madvise(POPULATE_READ)
    sys.exit(held[::4096].count(1) != len(held) // 4096)
sys.exit(os.wait()[1] != 0)
"""

COPY_IN_A_YOUNG_CHILD = """
import ctypes, mmap, os, sys
half = 80 << 20
held = mmap.mmap(-1, 2 * half, mmap.MAP_PRIVATE)
for at in range(0, len(held), 4096):
    held[at] = 1
start = ctypes.addressof(ctypes.c_char.from_buffer(held))
first, second = ((ctypes.c_long * 2)(at, half) for at in (start, start + half))
copy = ctypes.CDLL(None).process_vm_readv
if os.fork() == 0:
    os._exit(2 * (copy(os.getpid(), first, 1, second, 1, 0) != half))
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""

FALLOCATE = """
import mmap, os
held = mmap.mmap(-1, 80 << 20, mmap.MAP_PRIVATE)
for _ in range(3):
    for at in range(0, len(held), 4096):
        held[at] = 1
    file = os.memfd_create("large")
    os.posix_fallocate(file, 0, 40 << 20)
    os.close(file)
"""


def test_a_young_child_can_populate_more_than_the_limit(contain):
    assert contain(64 * MIB, sys.executable, "-c", POPULATE_IN_A_YOUNG_CHILD).finish().status == 0


@pytest.mark.xfail(reason="bug 49: it is cut short so that the child can be given its helper",
                   raises=KnownFailure, strict=False)
def test_a_young_child_can_copy_more_than_the_limit_in_one_call(contain):
    status = contain(64 * MIB, sys.executable, "-c", COPY_IN_A_YOUNG_CHILD).finish().status
    known_failure_if(status == 2)
    assert status == 0


def test_a_memfd_can_be_given_more_than_the_reserve_in_one_call(contain):
    assert contain(64 * MIB, sys.executable, "-c", FALLOCATE).finish().status == 0


@pytest.mark.repeats
def test_an_fallocate_that_can_never_fit_comes_to_an_end(contain):
    container = contain(48 * MIB, sys.executable, "-c", "import os; os.posix_fallocate(os.memfd_create(''), 0, 1 << 27)")
    outcome = container.finish(seconds=240)
    assert "Cannot allocate memory" in outcome.log or outcome.status in (-signal.SIGKILL, 128 + signal.SIGKILL)


@pytest.mark.alone
def test_many_buffered_reads_may_be_in_flight(contain):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        container = contain(128 * MIB, "fio", "--name=job", f"--directory={folder}", "--ioengine=io_uring",
                            "--iodepth=192", "--bs=1M", "--size=192M", "--rw=randwrite", "--verify=crc32c",
                            "--verify_state_save=0", "--sqthread_poll=1")
        began = time.monotonic()
        assert container.finish(seconds=60).status == 0
        if time.monotonic() - began > 8:
            pytest.xfail("bug 49: with so little page cache, they are slow")
