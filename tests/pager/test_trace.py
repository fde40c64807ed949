"""Traces, and their replay, on a pattern whose best policy is known."""

import json
import struct
import subprocess

from harness import MIB, PAGE
from harness.program import BENCH_TOOL

# As in src/pager/pages/trace.h.
RECORD = struct.Struct("QIIIHH")
FIRST_TOUCH, FAULT, EVICTED = 0, 1, 3

LOOP_MIB, PASSES = 64, 4
LOOP = f"""
import mmap
memory = mmap.mmap(-1, {LOOP_MIB} << 20, mmap.MAP_PRIVATE)
for _ in range({PASSES}):
    for at in range(0, len(memory), {PAGE}):
        memory[at] += 1
"""


def replay(trace, room_mib):
    return json.loads(subprocess.check_output(
        [BENCH_TOOL, "replay", trace, f"--memory={room_mib}M", "--milliseconds=100"]))


def write_trace(trace, uses):
    """Each page is evicted straight after its use, so that no use goes unseen."""
    trace.write_bytes(b"".join(RECORD.pack((1 << 30) + page * PAGE, 1, time, 0, 0, kind)
                               for time, (use, page) in enumerate(uses) for kind in (use, EVICTED)))
    return trace


def test_the_bound_of_a_loop_whose_every_use_is_seen_is_its_overflow(tmp_path):
    room_mib, pages = 48, range(LOOP_MIB * MIB // PAGE)
    uses = [(FAULT if lap else FIRST_TOUCH, page) for lap in range(PASSES) for page in pages]
    replayed = replay(write_trace(tmp_path / "trace", uses), room_mib)
    mib_a_pass = replayed["bound"]["page_ins"] * PAGE / MIB / (PASSES - 1)
    overflow = LOOP_MIB - room_mib
    assert 0.8 * overflow < mib_a_pass < 1.2 * overflow


def test_a_loop_costs_the_optimum_its_overflow_lru_all_and_the_policy_less(contain, tmp_path):
    trace, room_mib = tmp_path / "trace", 48
    container = contain(24 * MIB, "/usr/bin/python3", "-c", LOOP,
                        options=["--demand-only", "--trace", trace])
    outcome = container.finish()
    assert outcome.status == 0
    replayed = replay(trace, room_mib)
    mib_a_pass = {name: replayed[name]["page_ins"] * PAGE / MIB / (PASSES - 1)
                  for name in ("bound", "optimal", "lru")}
    overflow = LOOP_MIB - room_mib
    # The traced run may keep some pages for a whole pass, and the bound leaves out their uses.
    unseen = max(LOOP_MIB - outcome.report["paged_in_bytes"] / MIB / (PASSES - 1), 0)
    assert 0.8 * overflow - unseen < mib_a_pass["bound"] < 1.2 * overflow
    assert 0.8 * overflow < mib_a_pass["optimal"]
    assert mib_a_pass["bound"] <= mib_a_pass["optimal"] < 2 * overflow < mib_a_pass["lru"]

    policy = replayed["policy"]
    assert replayed["bound"]["page_ins"] <= policy["page_ins"] < 0.8 * replayed["lru"]["page_ins"]
    assert policy["faults"] < 0.05 * policy["page_ins"]
    assert policy["wasted"] + policy["unseen"] < 0.1 * policy["page_ins"]


def test_what_is_read_ahead_of_a_scan_that_stops_counts_as_wasted(tmp_path):
    written, read = 16384, 3000
    uses = [(FIRST_TOUCH, page) for page in range(written)]
    uses += [(FAULT, page) for page in range(read)]
    policy = replay(write_trace(tmp_path / "trace", uses), room_mib=8)["policy"]
    assert policy["wasted"] > 0 and policy["unseen"] == 0
    assert policy["page_ins"] - policy["wasted"] == read
