"""The gate: does the kernel kill a job at its owner's memory.max because swap is slow or stalled?

Each trial runs one job in a plain cgroup of a guest. See journal/gate.md.
"""

import argparse
import collections
import os
import random
import sys
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path

from harness import MIB

from .guests import run_trials
from .trials import SERIES

# Few, since the early kills under MGLRU have mostly come soon after a boot.
TRIALS_FOR_EACH_GUEST = 16


def share_out(trials, seed):
    """Lists of trials for one guest each, in random order."""
    draw = random.Random(seed)
    groups = collections.defaultdict(list)
    for trial in draw.sample(trials, len(trials)):
        groups[trial.kernel, trial.processors].append(trial)
    shares = [group[first:first + TRIALS_FOR_EACH_GUEST]
              for group in groups.values() for first in range(0, len(group), TRIALS_FOR_EACH_GUEST)]
    return draw.sample(shares, len(shares))


def print_table(outcomes):
    rows = collections.defaultdict(list)
    for outcome in outcomes:
        trial = outcome.trial
        rows[trial.kernel, trial.mglru, trial.huge_pages, trial.high].append(outcome)
    print("| Linux | MGLRU | huge pages | memory.high | outcomes | most MiB under writeback |\n" + "|---" * 6 + "|")
    for (kernel, *switches), own in sorted(rows.items()):
        counts = collections.Counter(outcome.verdict for outcome in own)
        print("|", " | ".join([kernel, *("on" if switch else "off" for switch in switches),
                               ", ".join(f"{count} {verdict}" for verdict, count in counts.most_common()),
                               str(max(outcome.writeback for outcome in own) // MIB)]), "|")


def main():
    parser = argparse.ArgumentParser(prog="python3 -m gate", description=__doc__)
    parser.add_argument("--protected", action="store_true",
                        help="the agent protects each job, as it would a container; otherwise all settings are tried without it")
    parser.add_argument("--rounds", type=int, default=1, help="how many times to run each trial")
    parser.add_argument("--seed", type=int, default=1, help="for the order of the trials")
    parser.add_argument("--series", choices=SERIES, default="promised", help="see trials.py")
    parser.add_argument("--guests", type=int, default=len(os.sched_getaffinity(0)), help="how many at once")
    parser.add_argument("--logs", type=Path, default=Path("build/gate"), help="a folder for the consoles")
    options = parser.parse_args()
    options.logs.mkdir(parents=True, exist_ok=True)
    trials = SERIES[options.series]() * options.rounds
    if options.protected:
        trials = [replace(trial, protected=True) for trial in trials if trial.high and not trial.mglru]
    outcomes = []
    with ProcessPoolExecutor(options.guests) as pool:
        guests = {pool.submit(run_trials, own, options.logs / f"{number}.log"): number
                  for number, own in enumerate(share_out(trials, options.seed))}
        for guest in as_completed(guests):
            for outcome in guest.result():
                outcomes.append(outcome)
                if outcome.verdict != "lived":
                    cause = f": {outcome.cause()}" if outcome.verdict == "killed" else ""
                    print(f"guest {guests[guest]}: {outcome.trial} {outcome.verdict}{cause}")
            print(f"{len(outcomes)} of {len(trials)} done", flush=True)
    print_table(outcomes)
    return 0 if all(outcome.verdict == "lived" for outcome in outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
