"""A container cannot take its host's memory through its pager."""

import sys

from harness import MIB, process, wait_until

TOUCH_DISCARD_AND_FORK = """
import mmap, os, sys
REGION, BATCH = 2 << 20, 250
NORESERVE = 0x4000
sparse = mmap.mmap(-1, 20_000 * REGION, mmap.MAP_PRIVATE | NORESERVE)
sparse.madvise(mmap.MADV_NOHUGEPAGE)
len(b"x" * (256 << 20))
for first in range(0, len(sparse), BATCH * REGION):
    sparse[first:first + BATCH * REGION:REGION] = b"x" * BATCH
    sparse.madvise(mmap.MADV_DONTNEED, first, BATCH * REGION)
for _ in range(4):
    if os.fork() == 0:
        break
else:
    print("forked", flush=True)
sys.stdin.read()
"""


def test_the_pager_keeps_no_records_of_memory_that_has_been_discarded(contain):
    """Before Linux 6.14 the limit must hold the empty page tables."""
    container = contain(256 * MIB, sys.executable, "-c", TOUCH_DISCARD_AND_FORK)
    assert container.pager.stdout.readline() == "forked\n"
    wait_until(lambda: process.resident_bytes(container.pager.pid) < 36 * MIB, "the pager is small", 10)
    assert container.finish().status == 0
