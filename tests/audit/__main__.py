"""Runs trials, each in a network namespace of its own, and says which promises they broke.

Odd seeds stay within the fault model, where nothing may be lost. Even seeds go beyond it, where
reads may fail but never be wrong. Seeds take turns, in pairs, at small slabs and the default ones.
After those come further trials, with the next seeds, in which a host also makes local loans and
every reclaim there calls them. Needs root.

A machine has one swap. So trials that have programs take turns, and all of a trial's programs are
on one host. Its swap server is paused with that host, and its programs go beyond the model, only
with --own-machine.
"""

import argparse
import collections
import contextlib
import pickle
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import BUILD, MIB, SPILLWAY, machine_swap

from . import programs
from .checker import violations
from .episodes import BEYOND_MODEL, WITHIN_MODEL
from .trial import run_trial

EPISODES = {episode.__name__: episode for episode in WITHIN_MODEL + BEYOND_MODEL}
PROGRAMS = {program.__name__: program for program in programs.ALL + programs.OPTIONAL}
EXAMPLES_PER_PROMISE = 3
TRIAL_SECONDS = 900
TRIALS_PER_LOAN_TRIAL = 5
TURN_AT_SWAP = threading.Lock()


def choose_episodes(options, seed):
    if options.episodes:
        return [EPISODES[name] for name in options.episodes]
    episodes = WITHIN_MODEL if seed % 2 else WITHIN_MODEL + BEYOND_MODEL
    return random.Random(seed).sample(episodes, len(episodes))


def choose_programs(options, seed, with_loans):
    wanted = programs.ALL if options.programs is None else map(PROGRAMS.get, options.programs)
    wanted = list(dict.fromkeys([*wanted, *[programs.on_loan] * with_loans]))
    if set(choose_episodes(options, seed)).isdisjoint(BEYOND_MODEL):
        return wanted
    return [each for each in wanted if each in programs.FIT_FOR_LOSS and options.own_machine]


def exposure(record):
    """What the faults met. A run that paged nothing, or fell between faults, proves little."""
    struck = [run for run in record.runs if run.report.get("paged_out_bytes") and any(
        run.began < time < run.ended for time, _ in record.faults)]
    lent = sum(bool(run.report.get("peak_local_loan_bytes")) for run in struck)
    return (f"paged through a fault: {dict(collections.Counter(run.program for run in struck))}, "
            f"with {lent} programs on a local loan")


def summary(record):
    requests = [request for requests in record.requests.values() for request in requests]
    reads = [request for request in requests if request.kind == "read"]

    def longest(waits):
        return f"{max((wait.seconds for wait in waits), default=0):.2f} s"

    kept = max((reclaim.kept_bytes for reclaim in record.reclaims), default=0)
    release = max(record.releases, key=lambda release: release.seconds)
    counters = sum(map(collections.Counter, record.counters.values()), collections.Counter())
    return (f"{len(record.recoveries)} episodes, {len(requests)} requests, "
            f"{sum(len(read.values) for read in reads if read.ok)} pages checked, "
            f"{sum(not read.ok for read in reads)} reads failed; {len(record.runs)} programs, "
            f"{sum(run.status != 0 for run in record.runs)} failed, "
            f"{len(record.refusals)} refused, "
            f"longest {max((run.ended - run.began for run in record.runs), default=0):.0f} s; "
            f"{exposure(record)}; "
            f"{len(record.reclaims)} reclaims, longest {longest(record.reclaims)}, "
            f"most kept {kept / MIB:.1f} MiB; "
            f"{sum(account.lost_bytes for account in record.accounts) / MIB:.1f} MiB left lost; "
            f"longest recovery {longest(record.recoveries)}, "
            f"release {release.seconds:.2f} s (after {release.cause}); "
            f"donors counted {dict(counters)}")


def report(seed, record):
    """Prints the verdict, and keeps the evidence of a bad one. Returns whether it was good."""
    found = violations(record)
    print(f"seed {seed}: {'BROKEN' if found else 'ok'}: {summary(record)}")
    if not found:
        return True
    counts = collections.Counter()
    story = list(record.faults)
    for time, promise, evidence in found:
        counts[promise] += 1
        if counts[promise] <= EXAMPLES_PER_PROMISE:
            story.append((time, f"{promise} is broken: {evidence}"))
    for time, line in sorted(story):
        print(f"  {time - record.began:7.2f} {line}")
    path = BUILD / f"audit-{SPILLWAY.name}-{seed}.pickle"
    path.write_bytes(pickle.dumps(record))
    print(f"  violations: {dict(counts)}; the record, with all logs, is in {path}")
    return False


def run_in_namespace(options, seed, with_loans):
    command = ["timeout", "--signal=INT", str(TRIAL_SECONDS), "unshare", "--net", sys.executable,
               "-m", "audit", *sys.argv[1:], f"--inside={seed}", *["--inside-loans"] * with_loans]
    with contextlib.ExitStack() as reservation:
        if choose_programs(options, seed, with_loans):
            reservation.enter_context(TURN_AT_SWAP)
            reservation.enter_context(machine_swap.reserved())
        trial = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(trial.stdout, end="", flush=True)
    return trial.returncode == 0


def plan_trials(options):
    """Maps each trial's seed to whether it adds local loans."""
    with_loans = options.loan_trials
    if with_loans is None:
        with_loans = options.trials // TRIALS_PER_LOAN_TRIAL if options.programs is None else 0
    return dict(enumerate([False] * options.trials + [True] * with_loans, start=options.seed))


def main():
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first trial's")
    parser.add_argument("--trials", type=int, default=40, help="each takes about 2 minutes")
    parser.add_argument("--parallel", type=int, default=2, help="each wants 4 cores")
    parser.add_argument("--own-machine", action="store_true",
                        help="nothing else here matters, so its swap may stall and lose pages")
    parser.add_argument("--episodes", nargs="+", choices=EPISODES, metavar="NAME",
                        help=f"instead of all, in the seed's order: {', '.join(EPISODES)}")
    parser.add_argument("--programs", nargs="*", choices=PROGRAMS,
                        help="to run beside the NBD clients, instead of all but those on a loan")
    parser.add_argument("--loan-trials", type=int,
                        help=f"further trials that add on_loan: by default one for every "
                             f"{TRIALS_PER_LOAN_TRIAL} others, or none with --programs")
    parser.add_argument("--inside-loans", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--inside", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()

    if (seed := options.inside) is not None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        chosen = choose_programs(options, seed, options.inside_loans)
        if not chosen and options.programs != []:
            print("PROGRAMS ARE UNTESTED beyond the model: that needs --own-machine")
        record = run_trial(seed, choose_episodes(options, seed), chosen, options.own_machine)
        return report(seed, record)
    plan = plan_trials(options)
    with ThreadPoolExecutor(options.parallel) as pool:
        kept = list(pool.map(lambda trial: run_in_namespace(options, *trial), plan.items()))
    print(f"{sum(kept)} of {len(kept)} trials kept every promise")
    return all(kept)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
