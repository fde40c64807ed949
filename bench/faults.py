"""The cost of paging itself: the wait for a page, a scan, a lost donor, and never spilling. Needs root."""

import argparse
import itertools
import json
import math
import statistics
import subprocess
import time
from functools import partial

from harness import MIB, SPILLWAY
from harness.container import Container
from harness.puppet import PROGRAMS

from .catalog import WORKLOADS
from .device import raw_tcp
from .paced import Paced
from .paging_cluster import paging_cluster
from .table import print_table

PERCENTILES = ("p50", "p99", "p999")
THREADS = (1, 4, 8)
RANDOM_MODES = {"random": "reading", "dirty": "writing"}
UNSPILLED_PERCENT = 3
LOSS_COMPUTING_US = 100
KILL_AFTER_SECONDS = 1


def time_faults(options, *mode):
    """Returns what the program measured at twice its limit, and the report of `run`."""
    command = [PROGRAMS / "fault_timer", 2 * options.limit_mib, *mode]
    with (start_cluster(options) as cluster,
          Container(cluster[0], options.limit_mib * MIB, command) as container):
        outcome = container.finish()
    if outcome.status != 0:
        raise RuntimeError(f"fault_timer gave status {outcome.status}: {outcome.log}")
    return json.loads(outcome.output), outcome.report


def random_faults(options, raw):
    rows = [["raw polled TCP", *(f"{raw[f'{name}_us']:.1f}" for name in PERCENTILES), "", ""]]
    for (mode, verb), threads in itertools.product(RANDOM_MODES.items(), THREADS):
        felt, _ = time_faults(options, mode, threads)
        waits = [f"{felt[name]:.1f} ({felt[name] / raw[f'{name}_us']:.1f}x)" for name in PERCENTILES]
        rows.append([f"{threads} {verb}", *waits, f"{felt['max']:.0f}",
                     f"{felt['per_second']:.0f}"])
    print_table(["random 4 KiB, µs", "p50", "p99", "p99.9", "longest", "a second"], rows)


def scans(options, raw):
    stream = raw["stream_bytes_per_second"]
    rows = [["raw TCP stream", "", f"{stream / MIB:.0f}"]]
    for mode in ("read", "write"):
        felt, report = time_faults(options, "scan", mode)
        paged_in = report["paged_in_bytes"] / felt["seconds"]
        rows.append([f"{mode} every page", f"{felt['scanned_bytes'] / felt['seconds'] / MIB:.0f}",
                     f"{paged_in / MIB:.0f} ({paged_in / stream:.2f}x)"])
    print_table(["sequential, MiB/s", "scanned", "paged in"], rows)


def in_turn(first, second, runs):
    """The results of each function, over rounds in which they alternate in going first."""
    rounds = [(first(), second()) if i % 2 == 0 else (second(), first())[::-1] for i in range(runs)]
    return zip(*rounds)


def percent_more(befores, afters):
    """The median over the pairs, and the range in which it lies with 95% confidence."""
    changes = sorted(100 * (after / before - 1) for before, after in zip(befores, afters))
    margin = max(int(len(changes) / 2 - math.sqrt(len(changes))), 0)
    return (f"{statistics.median(changes):+.1f}% "
            f"({changes[margin]:+.1f} to {changes[-1 - margin]:+.1f})")


def lost_donor(options, _raw):
    """Real jobs vary by more than a loss costs them, so this one works at a steady pace.

    It is at its peak throughout. The donor that holds most of its pages dies a second in.
    """
    def run(kill):
        with (start_cluster(options) as cluster,
              Paced(cluster[0], options.limit_mib, LOSS_COMPUTING_US) as container):
            container.wait_until_ready()
            victim = cluster.fullest_donor()
            container.start()
            if kill:
                time.sleep(KILL_AFTER_SECONDS)
                victim.kill()
            return container.result()

    sides = list(in_turn(partial(run, kill=False), partial(run, kill=True), options.loss_runs))
    steps = [[1e6 / result["per_second"] for result in side] for side in sides]
    waits = {name: [statistics.median(result[name] for result in side) for side in sides]
             for name in PERCENTILES}
    waits["longest"] = [max(result["max"] for result in side) for side in sides]
    print_table(["8 s of steady work", "calm", "fullest donor killed", "difference"], [
        ["µs a step, median", *(f"{statistics.median(side):.1f}" for side in steps),
         percent_more(*steps)],
        *([f"wait for a page, {name.replace('999', '99.9')}, µs", *(f"{wait:.0f}" for wait in both), ""]
          for name, both in waits.items())])


def milliseconds_for(command):
    start = time.perf_counter()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return 1000 * (time.perf_counter() - start)


def milliseconds_inside(wrapper, command):
    """Leaves out what the wrapper takes to start and to end."""
    script = 'start=$EPOCHREALTIME; "$@" >/dev/null && echo $start $EPOCHREALTIME'
    output = subprocess.check_output([*wrapper, "bash", "-c", script, "-", *command], text=True)
    start, end = (float(word.replace(",", ".")) for word in output.split())
    return 1000 * (end - start)


def unspilled(options, _raw):
    with start_cluster(options) as cluster:
        compare_with_alone([SPILLWAY, "run", "--agent", cluster[0].socket, "--memory", "8G", "--"],
                           options.unspilled_runs)


def compare_with_alone(run, runs):
    alone, contained = map(statistics.median, in_turn(
        partial(milliseconds_for, ["true"]), partial(milliseconds_for, [*run, "true"]), runs))
    rows = [["to start and end", f"{alone:.1f}", f"{contained:.1f}", f"{contained - alone:+.1f}"]]
    for name in ("sort", "hashjoin"):
        command = WORKLOADS[name].command(1, UNSPILLED_PERCENT)
        sides = list(in_turn(partial(milliseconds_inside, [], command),
                             partial(milliseconds_inside, run, command), runs))
        rows.append([name, *(f"{statistics.median(side):.1f}" for side in sides),
                     percent_more(*sides)])
    print_table(["within the limit, median ms", "alone", "spillway run", "difference"], rows)


def start_cluster(options):
    return paging_cluster(delay_us=options.delay_us, protection=options.protection)


def main():
    parts = {"random": random_faults, "scan": scans, "loss": lost_donor, "unspilled": unspilled}
    parser = argparse.ArgumentParser(prog="python3 -m bench.faults", description=__doc__)
    parser.add_argument("--only", choices=parts, action="append")
    parser.add_argument("--delay-us", type=int, default=10, help="added to each round trip")
    parser.add_argument("--protection", help="the host's")
    parser.add_argument("--limit-mib", type=int, default=256, help="the program holds twice that")
    parser.add_argument("--loss-runs", type=int, default=6, help="with a kill, and as many without")
    parser.add_argument("--unspilled-runs", type=int, default=150,
                        help="many short pairs tell more than a few long ones, on a machine that drifts")
    options = parser.parse_args()
    raw = raw_tcp(options.delay_us)
    for name in options.only or parts:
        parts[name](options, raw)


if __name__ == "__main__":
    main()
