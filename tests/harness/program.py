"""Finding and running the built program."""

import os
import re
import subprocess
import time
from pathlib import Path

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
PAGE = 4 * KIB

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / os.environ.get("SPILLWAY_BUILD", "build")
SPILLWAY = BUILD / os.environ.get("SPILLWAY_PROGRAM", "spillway")
BENCH_TOOL = BUILD / "spillway_bench"

CRASH = re.compile(r"broken invariant|Sanitizer|runtime error|terminate called")


def spillway(*arguments, check=True, timeout=120, program=SPILLWAY, wrapper=()):
    """Runs one command to its end and returns the CompletedProcess, with its output as text."""
    command = [str(word) for word in (*wrapper, program, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    if check and result.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} gave {result.returncode}: {result.stderr}")
    return result


def wait_until(condition, what, seconds=30, interval=0.02):
    """Returns the first true value of `condition()`, or raises once `seconds` have passed."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s until {what}")
        time.sleep(interval)
    return value


def wait_until_steady(measure, what, quiet_seconds, or_until=None, seconds=30):
    """Returns `measure()` once it has not changed for `quiet_seconds`, or is `or_until`."""
    value, since = None, None

    def is_steady():
        nonlocal value, since
        if (latest := measure()) != value:
            value, since = latest, time.monotonic()
        return value == or_until or time.monotonic() - since >= quiet_seconds

    wait_until(is_steady, what, seconds)
    return value
