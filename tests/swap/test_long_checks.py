"""The soak and the audit at length, on this machine's swap, which they reserve themselves."""

import os
import subprocess
import sys

import pytest

from harness import ROOT

pytestmark = [pytest.mark.long, pytest.mark.timeout(1800)]


def status_of(module, *options):
    environment = {**os.environ, "PYTHONPATH": f"{ROOT}/tests:{ROOT}"}
    return subprocess.run([sys.executable, "-m", module, *options], env=environment).returncode


def test_the_soak(tmp_path):
    assert status_of("soak", "--minutes=10", "--lanes=4", "--seed=1", "--keep", tmp_path) == 0


def test_the_audit():
    assert status_of("audit", "--trials=1") == 0
