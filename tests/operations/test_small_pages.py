"""A donor's memory without huge pages, and a reclaim that the system is slow to finish."""

import contextlib
import ctypes
import os
import re
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import MIB, PAGE, wait_until
from harness.checks import assert_same, needs_root

SIZE = 32 * MIB
FRAME_NUMBER = (1 << 55) - 1
UNEVICTABLE = 18
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
WITHOUT_HUGE_PAGES = [sys.executable, "-c", """import ctypes, os, sys
PR_SET_THP_DISABLE = 41
assert ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])"""]


def unevictable_pages(pid, mappings):
    """By the kernel's flags of each page."""
    count = 0
    with open(f"/proc/{pid}/pagemap", "rb") as pagemap, open("/proc/kpageflags", "rb") as flags:
        for mapping in mappings:
            start, end = (int(address, 16) // PAGE for address in mapping.split()[0].split("-"))
            for (entry,) in struct.iter_unpack("Q", os.pread(pagemap.fileno(), (end - start) * 8, start * 8)):
                if frame := entry & FRAME_NUMBER:
                    count += struct.unpack("Q", os.pread(flags.fileno(), 8, frame * 8))[0] >> UNEVICTABLE & 1
    return count


@contextlib.contextmanager
def stopped_threads(pid, name):
    libc = ctypes.CDLL(None)
    threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()
               if (task / "comm").read_text().strip() == name]
    assert threads
    try:
        for thread in threads:
            assert libc.ptrace(PTRACE_SEIZE, thread, None, None) == 0
            assert libc.ptrace(PTRACE_INTERRUPT, thread, None, None) == 0
            assert libc.waitpid(thread, None, WAIT_FOR_THREADS) == thread
        yield
    finally:
        for thread in threads:
            libc.ptrace(PTRACE_DETACH, thread, None, None)


@needs_root
def test_small_pages_cannot_be_swapped_and_need_no_unlocking(start_cluster, start_device):
    borrower, donor, _ = start_cluster(hosts=3, lend="64M", slab="2M")
    donor.restart(WITHOUT_HUGE_PAGES)
    device = start_device(borrower, SIZE)
    data = device.fill()
    mappings = [mapping for mapping in re.split(r"\n(?=[0-9a-f]+-)", Path(f"/proc/{donor.pid}/smaps").read_text())
                if re.match(r".*/slabs/\d+\n", mapping)]
    assert len(mappings) * 2 * MIB >= SIZE / 2
    for mapping in mappings:
        assert "lo" not in mapping.split("VmFlags:")[1].split()
    assert unevictable_pages(donor.pid, mappings) * PAGE >= SIZE / 2
    assert_same(device.read(), data)
    donor.command("reclaim", "1T")
    assert donor.slab_files() == []
    assert_same(device.read(), data)


@needs_root
def test_a_reclaim_says_so_if_the_system_gets_the_memory_late(start_cluster, start_device):
    borrower, donor, _ = start_cluster(hosts=3, lend="64M", slab="2M")
    start_device(borrower, SIZE).fill()
    with ThreadPoolExecutor() as pool, stopped_threads(donor.pid, "slab-memory"):
        reclaim = pool.submit(donor.command, "reclaim", "1T", check=False)
        wait_until(lambda: donor.status()["reclaims"], "every slab has been let go")
        time.sleep(2)
    assert reclaim.result().returncode == 1 and "back, but late" in reclaim.result().stderr
    assert donor.status()["late_reclaims"] == 1
    wait_until(lambda: "a reclaim was late" in donor.log.read_text(), "it is logged")
