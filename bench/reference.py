"""Runs a command with enough memory, to learn its output, its time and its peak."""

import subprocess
import time
from dataclasses import dataclass

from harness import PAGE
from harness.cgroup import Cgroup

SAMPLE_SECONDS = 0.01


@dataclass
class Reference:
    output: str
    seconds: float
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
    with Cgroup.create() as cgroup:
        start = time.monotonic()
        job = subprocess.Popen(cgroup.wrap(command), stdout=subprocess.PIPE, text=True)
        while True:
            try:
                output, _ = job.communicate(timeout=SAMPLE_SECONDS)
                break
            except subprocess.TimeoutExpired:
                samples.append(cgroup.anonymous_and_shared_bytes())
        seconds = time.monotonic() - start
    if job.returncode != 0 or not output.strip():
        raise RuntimeError(f"{command} failed even with enough memory: status {job.returncode}")
    return Reference(output, seconds, samples)
