"""Runs a command with enough memory, to learn its output, its time and its peak."""

import os
import select
import subprocess
import tempfile
import time
from dataclasses import dataclass

from harness import PAGE
from harness.cgroup import Cgroup

SAMPLE_SECONDS = 0.01


@dataclass
class Reference:
    output: str
    seconds: float
    cpu_seconds: float
    samples: list  # The process tree's anonymous and shared bytes, through the run.

    @property
    def peak_bytes(self):
        return max(self.samples)

    def limit(self, overrun):
        """The limit, in whole pages, that the peak exceeds by this factor."""
        return int(self.peak_bytes / overrun) // PAGE * PAGE

    def share_above(self, limit):
        return sum(sample > limit for sample in self.samples) / len(self.samples)


def run_reference(command):
    samples = []
    with Cgroup.create() as cgroup, tempfile.TemporaryFile("w+") as stdout:
        start = time.monotonic()
        job = subprocess.Popen(cgroup.wrap(command), stdout=stdout)
        with open(os.pidfd_open(job.pid)) as end:
            while not select.select([end], [], [], SAMPLE_SECONDS)[0]:
                samples.append(cgroup.anonymous_and_shared_bytes())
        seconds = time.monotonic() - start
        _, status, usage = os.wait4(job.pid, 0)
        job.returncode = os.waitstatus_to_exitcode(status)
        stdout.seek(0)
        output = stdout.read()
    if job.returncode != 0 or not output.strip():
        raise RuntimeError(f"{command} failed even with enough memory: status {job.returncode}")
    return Reference(output, seconds, usage.ru_utime + usage.ru_stime, samples)
