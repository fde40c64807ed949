"""A host full of containers, a few of them spilling: how much are those and their neighbours slowed?

Each spiller runs a real program once. The neighbours fit their limits, and run a small one again and
again for as long as that takes. Rounds in which the spillers are over their limits take turns with
rounds in which they have enough memory, and every output is checked. The donors share the cores,
as if they had other tenants too. Needs root.
"""

import argparse
import itertools
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from harness import MIB
from harness.container import Container

from .catalog import PROGRAMS
from .paging_cluster import cpu_seconds_of, paging_cluster
from .reference import run_reference
from .table import print_table

AMPLE = 0.25  # The peak, over a limit that leaves room for page cache too.
PATIENCE_SECONDS = 900


class Job:
    """A real program, with the output and the peak that it has when it runs alone."""

    def __init__(self, name: str, seed: int, percent: int) -> None:
        self.name = name
        self.command = PROGRAMS[name].command(seed, percent)
        self.reference = run_reference(self.command)

    def time_under(self, host: Any, overrun: float) -> float:
        with Container(host, self.reference.limit(overrun), self.command) as container:
            outcome = container.finish(PATIENCE_SECONDS)
        if (outcome.status, outcome.output) != (0, self.reference.output):
            sys.exit(f"{self.name} gave status {outcome.status} and {outcome.output!r}, "
                     f"not {self.reference.output!r}: {outcome.log}")
        return float(outcome.report["wall_seconds"])


@dataclass
class Round:
    spillers: list[float]  # The seconds of each.
    neighbours: list[float]  # The seconds of every run of theirs.
    cores: dict[str, float]  # What Spillway's own processes used.


def play_round(spillers: list[Job], neighbour: Job, overrun: float,
               options: argparse.Namespace) -> Round:
    with (paging_cluster(delay_us=options.delay_us) as cluster,
          ThreadPoolExecutor(options.containers) as pool):
        before, began = cpu_seconds_of(cluster), time.monotonic()
        spilling = [pool.submit(job.time_under, cluster[0], overrun) for job in spillers]

        def keep_working() -> list[float]:
            times = [neighbour.time_under(cluster[0], AMPLE)]
            while not all(each.done() for each in spilling):
                times.append(neighbour.time_under(cluster[0], AMPLE))
            return times

        working = [pool.submit(keep_working) for _ in range(options.containers - len(spillers))]
        times = [seconds for each in working for seconds in each.result()]
        return Round([each.result() for each in spilling], times,
                     {who: (seconds - before[who]) / (time.monotonic() - began)
                      for who, seconds in cpu_seconds_of(cluster).items()})


def comparison(name: str, ample: list[float], tight: list[float]) -> list[str]:
    """Both lists have one time for each round."""
    slowdowns = [after / before for before, after in zip(ample, tight)]
    return [name, *(f"{statistics.median(each):.2f}" for each in (ample, tight, slowdowns)),
            " ".join(f"{each:.2f}" for each in slowdowns)]


def report(spillers: list[Job], neighbour: Job, ample: list[Round], tight: list[Round]) -> None:
    rows = [comparison(f"{job.name}, {job.reference.peak_bytes // MIB} MiB",
                       *([each.spillers[i] for each in side] for side in (ample, tight)))
            for i, job in enumerate(spillers)]
    if ample[0].neighbours:
        sides = [[each.neighbours for each in side] for side in (ample, tight)]
        rows += [comparison(f"neighbours' {neighbour.name}, mean run",
                            *([statistics.fmean(runs) for runs in side] for side in sides)),
                 comparison(f"neighbours' {neighbour.name}, longest run",
                            *([max(runs) for runs in side] for side in sides))]
    print_table([f"on {len(os.sched_getaffinity(0))} cores", "seconds, none spilling",
                 f"seconds, {len(spillers)} spilling", "slowdown", "in each round"], rows)
    print_table(["cores used by", "the swap server and its agent", "the donors"],
                [[name, *(f"{statistics.median(each.cores[who] for each in side):.2f}"
                          for who in ("host", "donors"))]
                 for name, side in (("none spilling", ample), (f"{len(spillers)} spilling", tight))])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m bench.crowd", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--containers", type=int, default=25, help="on the host, spillers included")
    add("--spilling", type=int, default=3, help="how many of them are over their limits")
    add("--programs", nargs="+", choices=PROGRAMS, metavar="NAME",
        default=["sort", "pandas", "jvm"], help="dealt out to the spillers")
    add("--percent", type=int, default=100, help="size of the spillers' data")
    add("--overrun", type=float, default=1.2, help="a spiller's peak over its limit")
    add("--neighbour", choices=PROGRAMS, metavar="NAME", default="hashjoin", help="what the rest run")
    add("--neighbour-percent", type=int, default=20, help="size of their data")
    add("--repeats", type=int, default=3, help="rounds of each kind")
    add("--seed", type=int, default=1, help="of the programs' data")
    add("--cores", type=int, help="confine everything to so many")
    add("--delay-us", type=int, default=10, help="added to each round trip")
    options = parser.parse_args()
    if not 1 <= options.spilling <= options.containers or options.repeats < 1:
        parser.error("--spilling must be from 1 to --containers, and --repeats at least 1")
    return options


def main() -> None:
    options = parse_options()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:options.cores])
    jobs = [Job(name, options.seed, options.percent) for name in options.programs[:options.spilling]]
    spillers = list(itertools.islice(itertools.cycle(jobs), options.spilling))
    neighbour = Job(options.neighbour, options.seed, options.neighbour_percent)
    ample: list[Round] = []
    tight: list[Round] = []
    for repeat in range(options.repeats):
        kinds = [(ample, AMPLE), (tight, options.overrun)]
        for rounds, overrun in reversed(kinds) if repeat % 2 else kinds:
            rounds.append(play_round(spillers, neighbour, overrun, options))
    report(spillers, neighbour, ample, tight)


if __name__ == "__main__":
    main()
