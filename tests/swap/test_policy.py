"""The policy on the real kernel: what it reads ahead, and what it sends out. Only counts are checked."""

import re
import sys
from pathlib import Path

import pytest

from harness import MIB, PAGE, wait_until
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


# It grows slowly, so that the policy keeps up, and a child shares its first part throughout.
GROWS_BESIDE_A_CHILD = f"""
import mmap, os, sys, time, zlib
def fill(mib):
    memory = mmap.mmap(-1, mib * {MIB}, flags=mmap.MAP_PRIVATE)
    for _ in range(mib):
        memory.write(os.urandom({PAGE}) * ({MIB} // {PAGE}))
        time.sleep(0.01)
    return memory, zlib.crc32(memory)
def private_kib():
    rollup = dict(line.split()[:2] for line in open("/proc/self/smaps_rollup"))
    return int(rollup["Private_Dirty:"])
shared, shared_sum = fill(60)
ended, ending = os.pipe()
if os.fork() == 0:
    os.close(ending)
    os.read(ended, 1)
    print(private_kib(), flush=True)
    os._exit(zlib.crc32(shared) != shared_sum)
parts = [fill(20) for _ in range(int(sys.argv[1]))]
assert all(zlib.crc32(memory) == expected for memory, expected in parts)
os.close(ending)
sys.exit(os.wait()[1] != 0)
"""


def test_cold_regions_leave_as_huge_pages_and_those_of_a_fork_are_not_copied(cluster):
    with Container(cluster[0], LIMIT, [sys.executable, "-c", GROWS_BESIDE_A_CHILD, 12]) as container:
        outcome = container.finish(seconds=120)
    assert outcome.status == 0, outcome.log
    assert int(outcome.output) * 1024 < 10 * MIB  # What the parent no longer shares is the child's alone.
    wait_until(lambda: "the policy paged out" in cluster[0].log.read_text(), "the agent logs its counts")
    log = cluster[0].log.read_text()
    # This machine's kernel or settings may forbid joins. Those of test_policy_in_guests.py do not.
    if refusal := re.search("no pages are joined .* since this (kernel can lose|host's transparent huge pages are off).*", log):
        pytest.skip(refusal[0])
    assert int(re.search(r"paged out (\d+) MiB of huge pages", log)[1]) >= 20


# It uses two pages in three of what has left, so whole blocks come, and a child shares them all.
LEAVES_FETCHED_PAGES = f"""
import mmap, os, sys, time, zlib
def fill(mib):
    memory = mmap.mmap(-1, mib * {MIB}, flags=mmap.MAP_PRIVATE)
    for _ in range(mib):
        memory.write(os.urandom({PAGE}) * ({MIB} // {PAGE}))
    return memory
def kib(field):
    return int(dict(line.split()[:2] for line in open("/proc/self/smaps_rollup"))[field])
memory = fill(120)
expected = zlib.crc32(memory)
fill(400).close()
ended, ending = os.pipe()
if os.fork() == 0:
    os.close(ending)
    os.read(ended, 1)
    os._exit(zlib.crc32(memory) != expected)
before = kib("Swap:")
for page in range(len(memory) // {PAGE}):
    if page % 3:
        memory[page * {PAGE}]
    if page % 64 == 0:
        time.sleep(0.002)
time.sleep(1)
print(before // 1024, kib("Swap:") // 1024, flush=True)
input()
os.close(ending)
sys.exit(os.wait()[1] != 0 or zlib.crc32(memory) != expected)
"""


def test_fetched_pages_that_go_unused_are_mapped_and_stay_shared_with_a_fork(cluster):
    with Container(cluster[0], LIMIT, [sys.executable, "-c", LEAVES_FETCHED_PAGES]) as container:
        before, unmapped = map(int, container.process.stdout.readline().split())
        copied = [int(re.search(r"Private_Dirty: +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text())[1]) * 1024
                  for pid in container.members()]
        container.process.stdin.write("\n")
        outcome = container.finish(seconds=120)
    assert outcome.status == 0, outcome.log
    print(f"{unmapped} MiB of {before} are not mapped; {copied} bytes are private")
    assert before > 100 and unmapped < before / 4  # The program has left a third.
    assert max(copied) < 15 * MIB


# It grows at once until its cgroup holds that many bytes, and then uses them for a while.
NEARLY_FILLS = f"""
import mmap, sys, time, zlib
own = int(open("/proc/self/status").read().split("RssAnon:")[1].split()[0]) * 1024
memory = mmap.mmap(-1, int(sys.argv[1]) - own, flags=mmap.MAP_PRIVATE)
memory[::{PAGE}] = b"x" * (len(memory) // {PAGE})
for _ in range(20):
    zlib.crc32(memoryview(memory)[:len(memory) // 2])
    time.sleep(0.1)
"""


def test_nothing_leaves_a_job_at_98_percent_of_its_limit(cluster):
    limit = 1024 * MIB
    with Container(cluster[0], limit, [sys.executable, "-c", NEARLY_FILLS, limit * 98 // 100 // PAGE * PAGE]) as container:
        outcome = container.finish(seconds=120)
    assert outcome.status == 0 and outcome.report["paged_out_bytes"] == 0, outcome.log
