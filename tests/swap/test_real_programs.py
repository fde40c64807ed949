"""The main job: real programs, over their limit, give their unconstrained output on kernel swap."""

import math

import pytest

from bench.catalog import PROGRAMS
from bench.reference import run_reference
from harness import MIB, PAGE, wait_until
from harness.container import Container
from harness.host_faults import FAULTS, fill_the_pool

pytestmark = pytest.mark.swap

SEED = 11
PERCENT = 12
# The JVM's peak is anywhere from 201 to 257 MiB, by what its compilers take. A limit that came from
# a high one would let a run with a low one fit.
LOWEST_PEAK = {"jvm": 200 * MIB}


def run_over_limit(cluster, name, overrun, fault=None):
    command = PROGRAMS[name].command(SEED, PERCENT)
    reference = run_reference(command)
    peak = min(reference.peak_bytes, LOWEST_PEAK.get(name, math.inf))
    with Container(cluster[0], int(peak / overrun) // PAGE * PAGE, command) as container:
        if fault:
            wait_until(lambda: cluster.lent_bytes() >= 32 * MIB or not container.running,
                       "it spills", 120)
            assert container.running, "the program ended before the fault"
            fault(cluster)
        outcome = container.finish(seconds=240)
    assert (outcome.status, outcome.output) == (0, reference.output), outcome.log
    assert cluster[0].status()["totals"]["pages_out"] > 0
    assert outcome.report["paged_out_bytes"] > 0  # The host's figure counts others' pages too.


@pytest.mark.parametrize("name", ["sort", "jvm", "bgsave",
                                  *(pytest.param(name, marks=pytest.mark.repeats) for name in ("go", "pool"))])
def test_output_is_right(cluster, name):
    run_over_limit(cluster, name, overrun=1.2)


@pytest.mark.parametrize("name, fault", [
    pytest.param(name, fault, marks=pytest.mark.repeats if name in ("sqlite", "matmul") else ())
    for name, fault in zip(["sort", "pandas", "sqlite", "matmul", "redis"], FAULTS)])
def test_output_is_right_despite(cluster, name, fault):
    run_over_limit(cluster, name, overrun=2, fault=fault)


@pytest.mark.parametrize("fault", FAULTS)
def test_every_page_is_right_after(cluster, spilling, fault):
    container, puppet = spilling
    fault(cluster)
    puppet.do("check", "write", "grow 32", "check")
    place = "disk_bytes" if fault is fill_the_pool else "remote_bytes"
    wait_until(lambda: cluster[0].borrowed(place) >= 64 * MIB, f"the status shows the pages as {place}")
    assert container.finish().status == 0
