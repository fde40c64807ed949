"""Runs the fuzz targets, and says how many inputs each survived and how much code they reached."""

import argparse
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import ROOT

from . import hints

# The code that each target is meant to reach, and its longest input.
TARGETS = {
    "volume": (r"src/(volume|protocol)/", 64),
    "donor": (r"src/(donor|protocol)/", 64),
    "peers": (r"src/(donor|protocol)/", 96),
    "nbd": (r"src/nbd/", 128),
    "control": (r"src/(control/|agent/(control_server|roster))", 384),
    "config": (r"src/agent/(config|settings_reader)", 256),
}
INPUTS_A_PROCESS = 100_000
# Counting passes through a loop would favour the inputs that merely take long. Leaks are still
# looked for when a process ends.
FLAGS = ["-timeout=25", "-len_control=0", "-entropic=0", "-use_counters=0", "-detect_leaks=0",
         "-print_final_stats=1"]
# No input frees this much. Run a finding by hand to see where its memory came from.
ASAN_OPTIONS = "quarantine_size_mb=16:malloc_context_size=2"


class Target:
    def __init__(self, build, name, planted):
        self.name = name
        self.subject, self.longest = TARGETS[name]
        self.program = build / f"fuzz_{name}{'_planted' * planted}"
        self.folder = build / "fuzzing" / self.program.name
        self.corpus = self.folder / "corpus"
        self.corpus.mkdir(parents=True, exist_ok=True)
        self.dictionary = hints.write(name, self.folder, self.corpus)
        self.inputs = 0
        self.seconds = 0
        self.finding = None

    def run(self, *flags):
        command = [self.program, self.corpus, *FLAGS, f"-dict={self.dictionary}",
                   f"-max_len={self.longest}", f"-artifact_prefix={self.folder}/", *flags]
        return subprocess.run(command, capture_output=True, text=True, errors="replace",
                              env={"ASAN_OPTIONS": ASAN_OPTIONS, **os.environ})

    def fuzz(self, inputs, seconds):
        if self.finding:
            return
        start = time.monotonic()
        result = self.run(f"-runs={inputs}", f"-max_total_time={seconds}")
        self.seconds += time.monotonic() - start
        self.inputs += sum(map(int, re.findall(r"number_of_executed_units: (\d+)", result.stderr)))
        if result.returncode != 0:
            self.finding = result.stderr[-20000:]
        elif not seconds:
            print(f"{self.name}: {self.inputs:,} inputs so far", file=sys.stderr)

    def coverage(self):
        """Of the edges in its subject's own functions, how many the corpus reaches."""
        lines = self.run("-runs=0", "-print_coverage=1").stderr
        edges = re.findall(rf"_FUNC: hits: \d+ edges: (\d+)/(\d+) .*{self.subject}", lines)
        reached, total = (sum(int(edge[i]) for edge in edges) for i in (0, 1))
        return f"{reached:,} of {total:,} edges" if total else "unguided"


def first_complaint(report):
    found = re.search(r"broken invariant.*|Assertion .*|wrong contents.*|SUMMARY.*", report)
    return found[0] if found else report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("targets", nargs="*", default=TARGETS, help=f"of {', '.join(TARGETS)}")
    parser.add_argument("--inputs", type=int, default=10_000_000, help="for each target")
    parser.add_argument("--seconds", type=int, default=0, help="instead, one run of this length")
    parser.add_argument("--jobs", type=int, default=min(6, len(os.sched_getaffinity(0))))
    parser.add_argument("--build", type=Path, default=ROOT / "build-fuzz")
    parser.add_argument("--planted", action="store_true", help="expect each to find a planted bug")
    options = parser.parse_args()

    targets = [Target(options.build, name, options.planted) for name in options.targets]
    with ThreadPoolExecutor(options.jobs) as pool:
        shares = [-1] if options.seconds else [
            min(INPUTS_A_PROCESS, left) for left in range(options.inputs, 0, -INPUTS_A_PROCESS)]
        runs = [pool.submit(target.fuzz, share, options.seconds)
                for share in shares for target in targets]
    for run in runs:
        run.result()

    for target in targets:
        if not target.finding:
            verdict = f"no finding; {target.coverage()}"
        else:
            verdict = first_complaint(target.finding) if options.planted else target.finding
        print(f"{target.name:8} {target.inputs:11,} inputs in {target.seconds:5.0f} s: {verdict}")
    sys.exit(any(bool(target.finding) != options.planted for target in targets))


main()
