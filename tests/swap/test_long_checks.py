"""Every hazard, the soak and the audit, on this machine's swap. The last two reserve it themselves."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import MIB, ROOT
from harness.container import Container
from harness.puppet import PROGRAMS
from soak.hazards import hazards_for

pytestmark = [pytest.mark.long, pytest.mark.timeout(1800)]

LIMIT_MIB = 16


def status_of(module, *options):
    environment = {**os.environ, "PYTHONPATH": f"{ROOT}/tests:{ROOT}"}
    return subprocess.run([sys.executable, "-m", module, "--engine=swap", *options], env=environment).returncode


@pytest.mark.swap
def test_every_hazard(cluster):
    def run(name):
        with Container(cluster[0], LIMIT_MIB * MIB, [PROGRAMS / "hazards", name, LIMIT_MIB]) as container:
            return container.finish()

    names = hazards_for("swap")
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        outcomes = zip(names, pool.map(run, names))
    assert {name: outcome for name, outcome in outcomes
            if outcome.status != 0 or "FAILED" in outcome.log or not outcome.report["paged_out_bytes"]} == {}


def test_the_soak(tmp_path):
    assert status_of("soak", "--minutes=10", "--lanes=4", "--seed=1", "--keep", tmp_path) == 0


def test_the_audit():
    assert status_of("audit", "--trials=1") == 0
