"""Runs many seeds of the simulator's mixed faults, on several cores, and sums up."""

import argparse
import json
import os
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import BUILD

SEEDS_A_PROCESS = 25
FIRST_WITH_REVIVALS = 1_000_000_000  # As in sim/chaos/trial.h.
FIRST_WITH_RESTARTS = 2_000_000_000


def run_seeds(seeds, simulator="spillway_sim"):
    """The verdicts on a range of seeds, up to the first that fails or crashes."""
    result = subprocess.run(
        [BUILD / simulator, "chaos", f"--seed={seeds.start}", f"--seeds={len(seeds)}"],
        capture_output=True, text=True)
    verdicts = [json.loads(line) for line in result.stdout.splitlines()]
    if result.returncode != 0 and not (verdicts and verdicts[-1]["violation"]):
        verdicts.append({"seed": seeds.start + len(verdicts), "counts": {},
                         "violation": f"exit status {result.returncode}: {result.stderr.strip()}"})
    return verdicts


def run_all(seeds, simulator="spillway_sim", jobs=1):
    """The verdict on every seed."""
    def run_part(part):
        verdicts = []
        while len(verdicts) < len(part):
            verdicts += run_seeds(part[len(verdicts):], simulator)
        return verdicts

    parts = [seeds[i:i + SEEDS_A_PROCESS] for i in range(0, len(seeds), SEEDS_A_PROCESS)]
    with ThreadPoolExecutor(jobs) as pool:
        return [verdict for part in pool.map(run_part, parts) for verdict in part]


def failures(verdicts):
    return [f"chaos --log --seed={verdict['seed']}: {verdict['violation']}"
            for verdict in verdicts if verdict["violation"]]


def total_counts(verdicts):
    total = Counter()
    for verdict in verdicts:
        total.update(verdict["counts"])
    return total


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int,
                        help=f"by default a third each start at 0, {FIRST_WITH_REVIVALS} and {FIRST_WITH_RESTARTS}")
    parser.add_argument("--seeds", type=int, default=10000)
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--simulator", default="spillway_sim", help="or one with a planted bug")
    options = parser.parse_args()
    firsts = [0, FIRST_WITH_REVIVALS, FIRST_WITH_RESTARTS] if options.first is None else [options.first]
    count = max(options.seeds // len(firsts), 1)
    verdicts = [verdict for first in firsts
                for verdict in run_all(range(first, first + count), options.simulator, options.jobs)]
    for name, count in sorted(total_counts(verdicts).items()):
        print(f"{count:>14,} {name}")
    failed = failures(verdicts)
    print(*failed, f"{len(verdicts) - len(failed)} of {len(verdicts)} seeds passed.", sep="\n")
    sys.exit(1 if failed else 0)


if __name__ == "__main__":
    main()
