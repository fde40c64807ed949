"""The compressed tier, on this machine's kernel and, for cgroup v2, in guests."""

import sys
from pathlib import Path

import pytest

from harness import MIB, spillway, wait_until
from harness.cgroup import V2
from harness.container import Container
from harness.machine_swap import meminfo
from harness.puppet import Puppet
from swap.guests import run_checks

ZSWAP = Path("/sys/module/zswap/parameters")
LIMIT = 256 * MIB
# Speaks as the puppet does. "grow MIB N" adds pages that have N random bytes each.
JOB = """
import ctypes, mmap, os, random, sys, zlib
blocks = []
for verb, *numbers in map(str.split, sys.stdin):
    for _ in range(int(numbers[0]) if numbers else 0):
        block = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)
        if verb == "lock":
            assert ctypes.CDLL(None).mlock(ctypes.byref(ctypes.c_char.from_buffer(block)), 1 << 20) == 0
        else:
            for _ in range(256):
                block.write(random.randbytes(int(numbers[1])).ljust(4096))
        blocks.append((block, zlib.crc32(block)))
    assert verb != "check" or all(zlib.crc32(block) == crc for block, crc in blocks)
    print(os.getpid() if verb == "pid" else "ok", flush=True)
"""


def zswap_settings():
    return {file.name: file.read_text() for file in ZSWAP.iterdir()}


@pytest.fixture
def job(start_cluster):
    if not (ZSWAP / "shrinker_enabled").exists():
        pytest.skip("the tier needs the zswap of Linux 6.8")
    before = zswap_settings()
    cluster = start_cluster(hosts=4, lend="1G", engine="swap", compressed_tier=True)
    with Container(cluster[0], LIMIT, [sys.executable, "-c", JOB]) as container:
        yield Puppet(container.process)
        assert container.finish().status == 0
    spillway("swap", "off")
    assert zswap_settings() == before


@pytest.mark.swap
@pytest.mark.long
def test_pages_that_shrink_stay_inside_the_limit_and_make_way_for_locked_ones(job):
    job.do("grow 400 1000")
    assert meminfo()["Zswapped"] >= 32 * MIB
    if not V2:
        wait_until(lambda: int(job.cgroup.limit_file.read_text()) + meminfo()["Zswap"] <= LIMIT,
                   "the pool has been taken off the limit")
    job.do("check", "lock 232", "check")


@pytest.mark.guest
@pytest.mark.long
@pytest.mark.parametrize("kernel", ["6.12-generic", "7.x"])
def test_cgroup_v2_charges_the_tier(kernel):
    assert run_checks("host_tuning.sh", "the_tier_is_charged", kernel, ["ublk"], memory="1500M",
                      cluster=["--set", 'engine = "swap"\ncompressed_tier = true']) == 0
