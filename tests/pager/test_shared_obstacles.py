"""What keeps shared memory resident only for a while costs time, and kills no container."""

import subprocess
import sys

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, PUPPET, Puppet, preloading

MANY_MAPPINGS = """
import mmap, os, sys
count, size, workers = map(int, sys.argv[1:])
mappings = [mmap.mmap(-1, size) for _ in range(count)]
over, _ = ends = os.pipe()
for _ in range(workers):
    if not os.fork():
        os.close(ends[1])
        os.read(over, 1)
        os._exit(0)
content = lambda number: (number + 1).to_bytes(8, "little") * (size // 8)
for number, mapping in enumerate(mappings):
    mapping[:] = content(number)
assert all(mapping[:] == content(number) for number, mapping in enumerate(mappings))
"""


def test_a_host_that_keeps_starting_processes(contain, cleanup):
    neighbour = cleanup.enter_context(subprocess.Popen(
        ["sh", "-c", "for _ in $(seq 5000); do sleep 0.02; done"]))
    cleanup.callback(neighbour.kill)
    container = contain(64 * MIB, PUPPET, wrapper=preloading("crowded_host"))
    Puppet(container.pager).do("share 96", "check")


@pytest.mark.repeats
def test_many_workers_with_many_mappings(contain):
    container = contain(256 * MIB, sys.executable, "-c", MANY_MAPPINGS, 300, MIB, 48)
    assert container.finish().status == 0


@pytest.mark.repeats
def test_thousands_of_mappings(contain):
    container = contain(768 * MIB, sys.executable, "-c", MANY_MAPPINGS, 3600, MIB // 4, 0)
    assert container.finish().status == 0


@pytest.mark.repeats
def test_a_sharer_that_cannot_be_stopped_for_some_seconds(contain):
    limit_mib = 256  # Under a small one, too much is of other kinds for the pager to give up soon.
    hazard = "cold_shared_pages_leave_once_a_long_vfork_has_ended"
    assert contain(limit_mib * MIB, PROGRAMS / "hazards", hazard, limit_mib).finish().status == 0
