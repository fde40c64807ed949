"""Calls that need more memory at once than the reserve has."""

import sys
import tempfile

import pytest

from harness import MIB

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


def test_a_young_child_can_populate_more_than_the_limit(contain):
    assert contain(64 * MIB, sys.executable, "-c", POPULATE_IN_A_YOUNG_CHILD).finish().status == 0


@pytest.mark.alone
@pytest.mark.xfail(reason="bug 49: a paged container has too little page cache for them", strict=False)
def test_many_buffered_reads_may_be_in_flight(contain):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        container = contain(128 * MIB, "fio", "--name=job", f"--directory={folder}", "--ioengine=io_uring",
                            "--iodepth=192", "--bs=1M", "--size=192M", "--rw=randwrite", "--verify=crc32c",
                            "--verify_state_save=0", "--sqthread_poll=1")
        assert container.finish(seconds=8).status == 0
