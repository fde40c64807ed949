"""Real programs give their unconstrained output, in calm and while hosts fail.

Each kind of failure meets two programs; with SPILLWAY_TEST_EXHAUSTIVE=1, it meets them all. The
costliest of the second meetings are left to `make test-repeats`.
"""

import functools
import itertools
import os

import pytest

from bench.catalog import WORKLOADS
from bench.reference import run_reference
from harness import MIB, wait_until
from harness.host_faults import FAULTS, fill_the_pool, kill_a_donor, pause_a_donor

SEED = 7
PERCENT = 8
PROMISED = ["sort", "pandas", "sqlite", "matmul", "redis", "jvm", "go", "pool", "bgsave"]
OTHERS = [w.name for w in WORKLOADS.values() if w.name not in PROMISED and w.kind != "held-out"]
EXHAUSTIVE = "SPILLWAY_TEST_EXHAUSTIVE" in os.environ
PAIRS = itertools.product(PROMISED, FAULTS) if EXHAUSTIVE else zip(PROMISED + ["sort"], 2 * FAULTS)
REPEATS = [("jvm", kill_a_donor), ("go", pause_a_donor), ("sort", fill_the_pool)]


@functools.cache
def reference(name):
    return run_reference(WORKLOADS[name].command(SEED, PERCENT))


def case(name, *rest):
    """A program's cases go to one worker, so that its reference is run once."""
    marks = [pytest.mark.xdist_group(name), pytest.mark.lengthy]
    if (name, *rest) in REPEATS:
        marks.append(pytest.mark.repeats)
    return pytest.param(name, *rest, marks=marks)


def start(contain, name, overrun):
    return contain(reference(name).limit(overrun), *WORKLOADS[name].command(SEED, PERCENT))


def expect_right_output(container, name):
    outcome = container.finish(seconds=240)
    assert (outcome.status, outcome.output) == (0, reference(name).output)
    assert outcome.report["paged_out_bytes"] > 0


@pytest.mark.parametrize("name", map(case, PROMISED + OTHERS if EXHAUSTIVE else PROMISED))
def test_output_is_right(contain, name):
    for overrun in (1.2, 2) if EXHAUSTIVE else (1.2,):  # The faults below all strike at 2.
        expect_right_output(start(contain, name, overrun), name)


@pytest.mark.parametrize("name, fault", itertools.starmap(case, PAIRS))
def test_output_is_right_despite(cluster, contain, name, fault):
    container = start(contain, name, overrun=2)
    wait_until(lambda: cluster.lent_bytes() >= 32 * MIB or not container.running, "it spills", 120)
    assert container.running, "the program ended before the fault"
    fault(cluster)
    expect_right_output(container, name)


@pytest.mark.parametrize("fault", FAULTS)
def test_every_page_is_right_after(cluster, spilling, fault):
    container, puppet = spilling
    fault(cluster)
    puppet.do("check", "write", "grow 32", "check")
    if fault is fill_the_pool:
        wait_until(lambda: container.borrowed("disk_bytes") >= 64 * MIB, "pages are on disk")
    else:
        wait_until(lambda: container.borrowed() >= 64 * MIB, "the agent lists the container")
    assert container.finish().status == 0
