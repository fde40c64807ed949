"""Reading ahead, paging out behind scans and aging, on the real kernel. Only counts are checked."""

import sys

import pytest

from harness import MIB, PAGE
from harness.container import Container

pytestmark = pytest.mark.swap

LIMIT, SIZE, PASSES = 200 * MIB, 240 * MIB, 6
KERNEL_READ_AHEAD = 8 * PAGE

# It is slower than the device, so that what is read ahead comes in time.
LOOP = f"""
import mmap, os, sys, time, zlib
memory = mmap.mmap(-1, {SIZE}, flags=getattr(mmap, sys.argv[1]))
pieces = [memoryview(memory)[at:at + {MIB // 4}] for at in range(0, {SIZE}, {MIB // 4})]
sums = []
for piece in pieces:
    piece[:] = os.urandom({PAGE}) * (len(piece) // {PAGE})
    sums.append(zlib.crc32(piece))
for _ in range({PASSES}):
    for piece, expected in zip(pieces, sums):
        assert zlib.crc32(piece) == expected
        time.sleep(0.0005)
"""


@pytest.mark.parametrize("kind", ["MAP_PRIVATE", "MAP_SHARED"])
def test_a_loop_is_read_ahead_and_keeps_much_of_its_memory(cluster, kind):
    with Container(cluster[0], LIMIT, [sys.executable, "-c", LOOP, kind]) as container:
        outcome = container.finish(seconds=120)
    assert outcome.status == 0, outcome.log
    paged_in, faults = outcome.report["paged_in_bytes"], outcome.report["faults"]
    print(f"{paged_in // MIB} MiB came in, for {faults} faults")
    # The kernel alone reads everything in every pass.
    assert PASSES * (SIZE - LIMIT) / 2 < paged_in < PASSES * SIZE * 0.85
    assert faults < PASSES * SIZE / KERNEL_READ_AHEAD / 2


# It prints how many faults its first pages take, which it used again on the way to its limit.
OLD_BUT_USED = f"""
import mmap, resource, time, zlib
def fill(mib):
    memory = mmap.mmap(-1, mib * {MIB}, flags=mmap.MAP_PRIVATE)
    for _ in range(mib):
        memory.write(b"x" * {MIB})
        time.sleep(0.005)
    return memory
used, unused = fill(20), fill(140)
time.sleep(1)
zlib.crc32(used)
rest = fill(70)
before = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
zlib.crc32(used)
print(resource.getrusage(resource.RUSAGE_SELF).ru_minflt - before)
"""


def test_the_first_pages_to_leave_are_the_unused_and_not_the_oldest(cluster):
    with Container(cluster[0], LIMIT, [sys.executable, "-c", OLD_BUT_USED]) as container:
        outcome = container.finish(seconds=120)
    assert outcome.status == 0 and outcome.report["paged_out_bytes"] > 20 * MIB, outcome.log
    print(f"{int(outcome.output)} pages came in")
    assert int(outcome.output) * PAGE < 10 * MIB
