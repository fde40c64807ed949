"""--pager-cpus holds the pager to a rate, and costs the program only time."""

import os
import time
from pathlib import Path

import pytest

from harness import MIB
from harness.puppet import PROGRAMS, PUPPET, Puppet, hazard_names

LIMIT_MIB = 48
CPUS = 0.2
# These grow fastest, or have the pager stop their threads while they fault.
HAZARDS = ["flood_by_stores", "flood_by_read", "fork_and_both_write"]


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def test_a_busy_pager_keeps_to_its_cap(contain):
    container = contain(LIMIT_MIB * MIB, PUPPET, options=["--pager-cpus", CPUS])
    puppet = Puppet(container.pager)
    puppet.do("grow 96")
    start, used = time.monotonic(), cpu_seconds(container.pager.pid)
    while time.monotonic() - start < 3:
        puppet.do("write", "check")
    rate = (cpu_seconds(container.pager.pid) - used) / (time.monotonic() - start)
    assert rate <= 1.25 * CPUS
    assert puppet.cgroup.peak_bytes() <= LIMIT_MIB * MIB
    outcome = container.finish()
    assert outcome.status == 0 and outcome.report["cpu_cap_wait_seconds"] > 0
    assert "cap of 0.2 CPUs" in outcome.log


@pytest.mark.repeats
@pytest.mark.parametrize(
    "hazard", hazard_names() if "SPILLWAY_TEST_EXHAUSTIVE" in os.environ else HAZARDS)
def test_hazard_under_a_cap(contain, hazard):
    outcome = contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB,
                      options=["--pager-cpus", "0.25"]).finish()
    assert outcome.status == 0 and "FAILED" not in outcome.log
    assert outcome.report["cpu_cap_wait_seconds"] > 0 or hazard not in HAZARDS
