"""Runs trials in a guest, and reads their outcomes from its console."""

import contextlib
import functools
import hashlib
import re
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness import KIB, MIB
from harness.vm import run_in_vm

from .trials import REAL_BINARIES, REAL_PROGRAMS, Trial

SCRIPT = Path(__file__).with_name("trial.sh")
SECONDS_FOR_EACH_TRIAL = 240


@dataclass(frozen=True)
class Outcome:
    trial: Trial
    verdict: str  # "lived", "killed", "failed", "never paged" or "unfinished"
    writeback: int = 0  # Bytes, once a stopped server had brought the job to a standstill.
    report: str = ""  # The kernel's, of a kill.

    def cause(self):
        """Of a kill."""
        writeback = re.search(r"file_writeback (\d+)", self.report)
        swap = re.search(r"swap: usage (\d+)kB", self.report)
        if not writeback or not swap:
            return "the kernel gave no report"
        figures = f"{int(writeback[1]) / MIB:.1f} MiB under writeback, {int(swap[1]) * KIB / MIB:.1f} in swap"
        if int(writeback[1]) > self.trial.limit_mib * MIB * 3 // 4:
            return f"its pages were all on their way out ({figures})"
        return f"reclaim gave up with pages left to take ({figures})"


@functools.cache
def _expected_output(job):
    output = subprocess.check_output(REAL_PROGRAMS[job], shell=True) if job in REAL_PROGRAMS else b""
    return hashlib.md5(output).hexdigest()


def read_outcome(number, trial, console):
    line = re.search(rf"^TRIAL {number} (.*)", console, re.MULTILINE)
    if not line:
        return Outcome(trial, "unfinished")
    seen = dict(word.split("=") for word in line[1].split())
    if seen["kills"] != "0":
        verdict = "killed"
    elif int(seen["status"]) != (128 + signal.SIGTERM if trial.fault == "cut" else 0):
        verdict = "failed"
    elif seen["output"] != _expected_output(trial.job):
        verdict = "failed"
    else:
        verdict = "never paged" if seen["swap_peak"] == "0" else "lived"
    report = "\n".join(re.findall(rf"^REPORT {number} +(.*?)\s*$", console, re.MULTILINE))
    return Outcome(trial, verdict, int(seen["writeback"]), report)


def run_script(commands, kernel, seconds, processors=1, settings=()):
    """The commands follow trial.sh, on a host whose swap is open to every cgroup."""
    lines = ["page_whole_host = true", 'unsaved_limit = "600M"', *settings]  # Emulated disks are slow.
    options = ["--lend", "600M", "--delay-us", "0", *(word for line in lines for word in ("--set", line))]
    programs = map(shutil.which, ["flock", *REAL_BINARIES])
    return run_in_vm(SCRIPT.read_text() + commands, programs, seconds, kernel=kernel,
                     modules=["ublk_drv"], memory="4G", processors=processors, cluster=options)


def run_trials(trials, log):
    """All in one guest, so they must agree on its kernel and processors. Its console goes to the file `log`."""
    [(kernel, processors)] = {(trial.kernel, trial.processors) for trial in trials}
    commands = "\n".join(trial.line(number) for number, trial in enumerate(trials))
    with open(log, "w") as console, contextlib.redirect_stdout(console):
        print(commands)
        try:
            run_script(commands, kernel, SECONDS_FOR_EACH_TRIAL * (len(trials) + 1), processors)
        except RuntimeError as error:  # The trials that it did not finish say so.
            print(error)
    text = Path(log).read_text()
    return [read_outcome(number, trial, text) for number, trial in enumerate(trials)]
