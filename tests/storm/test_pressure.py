"""Reclaim on real stalls, which need cgroup v2, and so a virtual machine."""

from pathlib import Path

import pytest

from harness.program import BENCH_TOOL
from harness.vm import run_in_vm


@pytest.mark.guest
def test_a_donor_yields_to_a_job_that_thrashes_its_cache(capsys):
    status = run_in_vm(Path(__file__).with_name("pressure.sh").read_text(), [BENCH_TOOL])
    console = capsys.readouterr().out
    assert status == 0, console
    assert "under memory pressure" in console, console
    assert "short of memory" not in console, console
