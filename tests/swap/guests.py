"""Runs this folder's shell scripts in guests."""

import re
import time
from pathlib import Path

from harness.checks import known_failure_if
from harness.vm import run_in_vm

HERE = Path(__file__).parent
MODULES = {"ublk": ["ublk_drv"], "nbd": ["nbd"], "loop": ["loop", "fuse"]}
FELL_BEHIND = 38


def with_named_checks(text):
    """Has each check say its name as it begins. A check is a function of several lines that no other calls."""
    called = set(re.findall(r"\w+", "".join(re.findall(r"^\w+\(\) [{(]( .*|\n(?:(?: .*)?\n)*)", text, re.MULTILINE))))
    return re.sub(r"^(\w+)\(\) {$", lambda head: head[0] if head[1] in called else f"{head[0]} begin_check {head[1]}",
                  text, flags=re.MULTILINE)


def run_checks(script, commands, kernel, transports, **options):
    """The guest has those transports' modules, but has not loaded them. Linux 6.1 has cgroup v1."""
    text = (HERE / "guest.sh").read_text() + with_named_checks((HERE / script).read_text() + commands)
    return run_in_vm(text, kernel=kernel, cgroup=1 if kernel in ("6.1", "6.1-generic") else 2,
                     loadable_modules=[module for name in transports for module in MODULES[name]], **options)


def expect_in_time(run_guest, may_fall_behind=True):
    """Falling behind, or taking over 240 s, is a KnownFailure. The scene must still end, in `conclude`."""
    began = time.monotonic()
    status = run_guest(seconds=900)
    assert status == 0 or may_fall_behind and status == FELL_BEHIND, repr(status)
    known_failure_if(status == FELL_BEHIND or time.monotonic() - began > 240)
