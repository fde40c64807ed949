"""Holders that leave a stripe by tickets keep its floor: in Spin's model, and on the shipped donors."""

import re
import subprocess
from pathlib import Path

import pytest

from harness import BUILD

HERE = Path(__file__).parent
BUGS = sorted(patch.stem for patch in (HERE / "planted").glob("*.patch"))
RARE_PATHS = ("left", "left_to_one", "copies_made", "copies_failed", "late_reclaims", "parked",
              "acknowledged_writes", "crashes", "liars")
NEED_A_LIAR = ("no_witness", "witness_open", "early_check")


def referee(program, seeds):
    return subprocess.run([BUILD / program, "0", str(seeds)], capture_output=True, text=True, timeout=600)


def search(folder, settings):
    """What Spin says of every state that the model can reach."""
    flags = [f"-D{setting}" for setting in settings.split()]
    subprocess.run(["spin", *flags, "-a", HERE / "leave.pml"], cwd=folder, check=True, capture_output=True)
    subprocess.run(["gcc", "-O2", "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=16000", "-o", "pan", "pan.c"],
                   cwd=folder, check=True)
    return subprocess.run(["./pan", "-m3000000", "-w27"], cwd=folder, capture_output=True, text=True).stdout


@pytest.mark.timeout(900)
@pytest.mark.parametrize("seeds", [3000, pytest.param(100_000, marks=pytest.mark.long)])
def test_the_shipped_donors_keep_the_floor(seeds):
    result = referee("leaving_referee", seeds)
    assert result.returncode == 0, result.stdout + result.stderr
    counts = dict(line.split() for line in result.stdout.splitlines())
    assert [path for path in RARE_PATHS if int(counts[path]) < 100] == []


@pytest.mark.planted
@pytest.mark.parametrize("bug", BUGS)
def test_the_referee_catches_a_planted_bug(bug):
    assert "breaks the floor" in referee(f"leaving_with_{bug}", 100_000).stdout


@pytest.mark.long
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("settings", [
    "TICKETS=2 COPIES=2 CRASHES=1",
    "TICKETS=3 COPIES=1 CRASHES=1",
    "TICKETS=2 COPIES=2 CRASHES=0 LIAR=1",
    "TICKETS=2 COPIES=2 CRASHES=0 LIAR=1 N=5",
    "TICKETS=2 COPIES=1 CRASHES=0 FLOOR=1"])
def test_the_model_keeps_the_floor(tmp_path, settings):
    report = search(tmp_path, settings)
    print(re.search(r"\S+ states, stored", report)[0])
    assert "errors: 0" in report and not re.search("too small|Search not completed", report), report


@pytest.mark.long
@pytest.mark.parametrize("bug", [*BUGS, "early_check"])
def test_the_model_needs_each_of_its_rules(tmp_path, bug):
    liar = "LIAR=1" if bug in NEED_A_LIAR else ""
    assert "assertion violated" in search(tmp_path, f"TICKETS=2 CRASHES=0 {liar} BUG_{bug.upper()}")
