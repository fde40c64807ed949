"""How few page-ins would do? Replays each program's trace under Belady's optimum, LRU and the
pager's own policy.

journal/bound.md explains the columns. Needs root, and up to 2 GiB of disk for a program.
"""

import argparse
import dataclasses
import sys
import tempfile
from pathlib import Path

from harness import MIB, PAGE, ROOT
from harness.program import BENCH_TOOL

from . import traces
from .catalog import PROGRAMS
from .contenders import Trial, run_spillway
from .device import raw_tcp, run_for_json
from .reference import run_reference
from .table import print_table

OVERRUNS = (1.2, 2)
TRACED_OVERRUN = 5
RESERVE = 40 * MIB  # What the pager keeps free, and the page tables and code beside it.
PATIENCE_SECONDS = 3600
POLICIES = ("optimal", "lru", "random")


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m bench.bound", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("programs", nargs="*", default=["gentle", "hard"], help="names or kinds, as for bench.jobs")
    add("--percent", type=int, default=100, help="size of the programs' data")
    add("--seed", type=int, default=1, help="of the programs' data")
    add("--delay-us", type=int, default=10, help="added to each round trip")
    add("--plots", type=Path, default=ROOT / "build" / "bound", help="a folder for the pictures")
    return parser.parse_args()


def run_traced(trial, trace, *options):
    run = run_spillway(dataclasses.replace(trial, options=("--trace", trace, *options)),
                       engine="userfaultfd")
    if run["failure"]:
        raise RuntimeError(f"{trace.name}: {run['failure']}\n{run['log']}")
    return run


def replay(trace, memory, *options):
    return run_for_json([BENCH_TOOL, "replay", trace, f"--memory={memory}", *options])


def ideal_slowdown(misses, threads, seconds, raw):
    """If runs came in the background at a stream's rate, a lone page cost its own thread one bare
    round trip, and all else were free."""
    waiting = misses["alone"] * raw["p50_us"] / 1e6 / max(threads, 1)
    streaming = misses["page_ins"] * PAGE / raw["stream_bytes_per_second"]
    return max(seconds + waiting, streaming) / seconds


def thousands(*counts):
    return " / ".join(f"{count / 1000:,.0f}" for count in counts)


def policy_row(replayed, run):
    read_ahead = max(replayed["page_ins"] - replayed["faults"], 1)
    evicted = run["paged_out_bytes"] + run["evicted_unchanged_bytes"] + run["evicted_zero_bytes"]
    return [thousands(replayed["faults"], run["faults"]),
            thousands(replayed["page_ins"], run["paged_in_bytes"] / PAGE),
            thousands(replayed["evicted"], evicted / PAGE),
            *(f"{replayed[name] / read_ahead:.0%}" for name in ("wasted", "unseen"))]


def compare(trial, uses, trace, raw):
    """Runs the pager as it ships, and gives a row of each table."""
    run = run_traced(trial, trace)
    bound = replay(uses, trial.limit)["bound"]
    seconds = trial.reference.seconds
    replayed = replay(uses, trial.limit - RESERVE, f"--misses={trace}-",
                      f"--milliseconds={round(seconds * 1000)}")
    return [thousands(bound["page_ins"]),
            *(thousands(replayed[name]["page_ins"], replayed[name]["alone"]) for name in POLICIES),
            thousands(run["paged_in_bytes"] / PAGE, run["faults"]),
            *(f"{ideal_slowdown(replayed[name], replayed['busy_threads'], seconds, raw):.2f}"
              for name in ("optimal", "lru")),
            f"{run['seconds'] / seconds:.2f}"], policy_row(replayed["policy"], run)


def study(workload, options, raw, folder):
    run_reference(workload.command(options.seed, 1))  # Brings its files into the page cache.
    command = workload.command(options.seed, options.percent)
    reference = run_reference(command)
    tight = Trial(command, reference, reference.limit(TRACED_OVERRUN), PATIENCE_SECONDS,
                  delay_us=0, protection=None)
    uses = folder / f"{workload.name}-uses"
    run_traced(tight, uses, "--demand-only")
    for overrun in OVERRUNS:
        trial = dataclasses.replace(tight, limit=reference.limit(overrun),
                                    delay_us=options.delay_us)
        trace = folder / f"{workload.name}-{overrun}x"
        yield [[workload.name, overrun, *row] for row in compare(trial, uses, trace, raw)]
        traces.draw([uses, Path(f"{trace}-optimal"), trace], options.plots / f"{trace.name}.png")


def main():
    options = parse_options()
    options.plots.mkdir(parents=True, exist_ok=True)
    raw = raw_tcp(options.delay_us)
    rows, policy_rows = [], []
    for workload in PROGRAMS.values():
        if {workload.name, workload.kind} & set(options.programs):
            with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
                for row, of_policy in study(workload, options, raw, Path(folder)):
                    print(*row, *of_policy[2:], sep=" | ", file=sys.stderr)
                    rows.append(row)
                    policy_rows.append(of_policy)
    print(f"\nRaw TCP: {raw['p50_us']:.1f} µs, {raw['stream_bytes_per_second'] / MIB:.0f} MiB/s. "
          "Thousands of pages in / of those alone, or of the pager's faults; then slowdowns.")
    print_table(["program", "over", "bound", *POLICIES, "pager", "ideal optimal", "ideal lru",
                 "measured"], rows)
    print("\nThe pager's policy, in thousands: replayed / in the real run. Then shares of what the "
          "replay read ahead.")
    print_table(["program", "over", "faults", "pages in", "evicted", "wasted", "use unseen"],
                policy_rows)


if __name__ == "__main__":
    main()
