"""Many threads grow at once under a small limit."""

import signal

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.container import Container
from promises.rig import build_program

pytestmark = [pytest.mark.swap, pytest.mark.long]

THREADS = 8


@pytest.mark.xfail(raises=KnownFailure, reason="bug 440: on cgroup v1, the kernel's write to an rseq area cannot wait")
def test_none_gets_sigsegv(cluster, tmp_path):
    build_program("paged", tmp_path)
    for seed in range(100):
        with Container(cluster[0], 16 * MIB, [tmp_path / "paged", "heap", 64, THREADS, seed, 2000]) as container:
            for _ in range(THREADS):
                container.process.stdout.readline()
            container.process.terminate()
            status = container.finish().report["exit_status"]
        known_failure_if(status == 128 + signal.SIGSEGV)
        assert status == 0
