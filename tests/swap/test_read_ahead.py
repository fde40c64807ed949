"""Reading ahead, and paging out behind scans, on the real kernel. Only counts are checked."""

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
