"""A donor's memory without huge pages, and a reclaim that the system is slow to finish."""

import contextlib
import ctypes
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import MIB, wait_until
from harness.checks import assert_same, needs_root

SIZE = 32 * MIB
SHM_LOCKED = 0o2000
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000
WITHOUT_HUGE_PAGES = [sys.executable, "-c", """import ctypes, os, sys
PR_SET_THP_DISABLE = 41
assert ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])"""]


def segments_of(pid):
    names, *rows = map(str.split, Path("/proc/sysvipc/shm").read_text().splitlines())
    return [segment for row in rows if int((segment := dict(zip(names, row)))["cpid"]) == pid]


def bytes_in_segments(pid):
    return sum(int(segment["rss"]) for segment in segments_of(pid))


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
    assert bytes_in_segments(donor.pid) >= SIZE / 2
    assert all(int(segment["perms"], 8) & SHM_LOCKED for segment in segments_of(donor.pid))
    for mapping in Path(f"/proc/{donor.pid}/smaps").read_text().split("/SYSV")[1:]:
        assert "lo" not in mapping.split("VmFlags:")[1].splitlines()[0].split()
    assert_same(device.read(), data)
    donor.command("reclaim", "1T")
    assert bytes_in_segments(donor.pid) == 0
    assert_same(device.read(), data)
    pid = donor.pid
    donor.kill()
    wait_until(lambda: not segments_of(pid), "they end with the agent")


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
