"""The cost of paging in bulk: Spillway's rates beside the kernel's and raw TCP's, the cost of a page
as the container grows, and random faults from eight threads against one. Needs root.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tomllib
from functools import partial

from harness import GIB, PAGE, SPILLWAY, machine_swap
from harness.container import Container
from harness.puppet import PROGRAMS

from .builds import named_build
from .device import raw_tcp
from .paging_cluster import cpu_seconds_of, pages_read, paging_cluster
from .table import print_table

THREADS = 8
OVERRUN = 2
SIZES_OVERRUN = 1.2  # The copies of half of 32 GiB would not fit beside it on most machines.
WORK = {
    "fill": "fill with zeros, later discard",
    "fill-huge": "the same, with huge pages asked for",
    "read": "page in, and evict as much unchanged",
    "write": "page in, and page out as much",
    "random": "random faults",
}


def arguments(mode, threads, gib, options):
    return [mode, str(threads), str(int(gib * 1024)), str(options.seconds)]


def raw_stream(options):
    return {"pages": raw_tcp(options.delay_us)["stream_bytes_per_second"] / PAGE, "seconds": 1}


def kernel_alone(mode, options):
    output = subprocess.check_output(
        [PROGRAMS / "bulk_job", *arguments(mode, THREADS, options.gib, options)], input=b"")
    return json.loads(output.splitlines()[-1])


def under_spillway(program, mode, options, threads=THREADS, gib=None, overrun=OVERRUN):
    """Counts time and CPU only while the job works, not while it sets up or ends."""
    def next_line():
        return container.process.stdout.readline() or sys.exit(f"bulk_job failed: {container.log()}")

    gib = gib or options.gib
    command = [PROGRAMS / "bulk_job", *arguments(mode, threads, gib, options)]
    with (paging_cluster(delay_us=options.delay_us, program=program, **options.set) as cluster,
          Container(cluster[0], int(gib * GIB / overrun) // PAGE * PAGE, command) as container):
        next_line()
        cpu_before, pages_before = cpu_seconds_of(cluster), pages_read()
        print(file=container.process.stdin, flush=True)
        run = json.loads(next_line())
        if mode in ("read", "write"):  # Only the pages that were out count.
            run["pages"] = pages_read() - pages_before
        run |= {f"{who}_cpu_seconds": seconds - cpu_before[who]
                for who, seconds in cpu_seconds_of(cluster).items()}
        outcome = container.finish()
    if outcome.status != 0:
        sys.exit(f"bulk_job gave status {outcome.status}: {outcome.log}")
    return run


def in_turn(label, contenders, options):
    """For each contender, the medians of its rate and of its CPU time a page."""
    runs = {name: [] for name in contenders}
    for repeat in range(options.repeats):
        for name in reversed(contenders) if repeat % 2 else contenders:
            run = contenders[name]()
            figures = {"pages/s": run["pages"] / run["seconds"]} | {
                f"{who} µs": 1e6 * run[f"{who}_cpu_seconds"] / run["pages"]
                for who in ("host", "donors") if f"{who}_cpu_seconds" in run}
            runs[name].append(figures)
            print(f"{label}, {name}: {gib_a_second(figures)} GiB/s,",
                  ", ".join(f"{value:.1f} {unit}" for unit, value in figures.items()),
                  file=sys.stderr)
    return {name: {unit: statistics.median(run[unit] for run in own) for unit in own[0]}
            for name, own in runs.items()}


def each_build(mode, options, **shape):
    return {name: partial(under_spillway, program, mode, options, **shape)
            for name, program in options.builds.items()}


def gib_a_second(figures):
    return f"{figures['pages/s'] * PAGE / GIB:.2f}"


def cpu_cells(figures):
    return [f"{figures[unit]:.1f}" if unit in figures else ""
            for unit in ("host µs", "donors µs")]


def rates(options):
    rows = []
    for mode in ("fill", "fill-huge", "read", "write"):
        references = ({"kernel, no limit": partial(kernel_alone, mode, options)}
                      if mode.startswith("fill") else {"raw TCP": partial(raw_stream, options)})
        results = in_turn(mode, references | each_build(mode, options), options)
        first = next(iter(results.values()))
        rows += [[WORK[mode] * (figures is first), name, gib_a_second(figures),
                  f"{figures['pages/s'] / first['pages/s']:.0%}", *cpu_cells(figures)]
                 for name, figures in results.items()]
    print_table([f"bulk work over {options.gib:g} GiB", "", "GiB/s", "of the first",
                 "host's CPU µs a page", "donors'"], rows)


def sizes(options):
    rows = []
    for mode in ("read", "write", "random"):
        for gib in options.sizes:
            if machine_swap.meminfo()["MemAvailable"] < 2 * gib * GIB:
                rows.append([WORK[mode], f"{gib:g}", "NOT RUN: too little memory", "", "", ""])
                continue
            builds = each_build(mode, options, gib=gib, overrun=SIZES_OVERRUN)
            rows += [[WORK[mode], f"{gib:g}", name, f"{figures['pages/s']:.0f}",
                      *cpu_cells(figures)]
                     for name, figures in in_turn(f"{mode} {gib:g} GiB", builds, options).items()]
    print_table(["by the container's size", "GiB", "", "pages a second", "host's CPU µs a page",
                 "donors'"], rows)


def threads(options):
    one, many = (in_turn(f"random x{count}", each_build("random", options, threads=count), options)
                 for count in (1, THREADS))
    print_table([f"random faults over {options.gib:g} GiB", "threads", "a second",
                 "of one thread's", "host's CPU µs a fault", "donors'"],
                [[name, count, f"{results[name]['pages/s']:.0f}",
                  f"{results[name]['pages/s'] / one[name]['pages/s']:.1f}x",
                  *cpu_cells(results[name])]
                 for name in one for count, results in ((1, one), (THREADS, many))])


def main():
    parts = {"rates": rates, "threads": threads, "sizes": sizes}
    parser = argparse.ArgumentParser(prog="python3 -m bench.bulk", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--only", choices=parts, action="append")
    add("--against", type=named_build, action="append", default=[], metavar="[NAME=]BUILD",
        help="also time this program, build directory or commit")
    add("--repeats", type=int, default=1, help="runs of each, taken in turn; the median is shown")
    add("--seconds", type=float, default=4, help="of work in each run")
    add("--gib", type=float, default=6, help="the job's size, of which half is resident")
    add("--sizes", type=float, nargs="+", default=[1, 8, 32], help="in GiB, at 20%% over the limit")
    add("--delay-us", type=int, default=10, help="added to each of Spillway's round trips")
    add("--set", type=tomllib.loads, default={}, metavar="TOML", help="more for every agent.toml")
    options = parser.parse_args()
    options.builds = {"spillway": SPILLWAY} | dict(options.against)
    for name in options.only or parts:
        parts[name](options)


if __name__ == "__main__":
    main()
