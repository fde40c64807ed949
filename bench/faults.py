"""The cost of paging itself: a fault, a scan, a lost donor, and never spilling. Needs root."""

import argparse
import itertools
import json
import math
import statistics
import subprocess
import time
from functools import partial

from harness import MIB, SPILLWAY, Cluster
from harness.container import Container
from harness.puppet import PROGRAMS

from .catalog import WORKLOADS
from .contenders import HOSTS
from .device import raw_tcp
from .paced import Paced
from .table import print_table

LIMIT_MIB = 256
THREADS = (1, 4, 8)
RANDOM_MODES = {"random": "reading", "dirty": "writing"}
STARTS = 40
UNSPILLED_RUNS = 150  # Many short pairs tell more than a few long ones, on a machine that drifts.
UNSPILLED_PERCENT = 3
LOSS_RUNS = 6
LOSS_COMPUTING_US = 100
KILL_AFTER_SECONDS = 1


def time_faults(cluster, protection, *mode):
    """Returns what the program measured at twice its limit, and the pager's report."""
    command = [PROGRAMS / "fault_timer", 2 * LIMIT_MIB, *mode]
    with Container(cluster[0], LIMIT_MIB * MIB, command, protection) as container:
        outcome = container.finish()
    if outcome.status != 0:
        raise RuntimeError(f"fault_timer gave status {outcome.status}: {outcome.log}")
    return json.loads(outcome.output), outcome.report


def random_faults(cluster, options, raw):
    percentiles = ("p50", "p99", "p999")
    rows = [["raw polled TCP", *(f"{raw[f'{name}_us']:.1f}" for name in percentiles), "", ""]]
    for (mode, verb), threads in itertools.product(RANDOM_MODES.items(), THREADS):
        felt, _ = time_faults(cluster, options.protection, mode, threads)
        waits = [f"{felt[name]:.1f} ({felt[name] / raw[f'{name}_us']:.1f}x)" for name in percentiles]
        rows.append([f"{threads} {verb}", *waits, f"{felt['max']:.0f}",
                     f"{felt['per_second']:.0f}"])
    print_table(["random 4 KiB, µs", "p50", "p99", "p99.9", "max", "a second"], rows)


def scans(cluster, options, raw):
    stream = raw["stream_bytes_per_second"]
    rows = [["raw TCP stream", "", f"{stream / MIB:.0f}"]]
    for mode in ("read", "write"):
        felt, report = time_faults(cluster, options.protection, "scan", mode)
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


def lost_donor(_cluster, options, _raw):
    """Real jobs vary by more than a loss costs them, so this one works at a steady pace."""
    def run(kill):
        with start_cluster(options) as cluster, \
                Paced(cluster[0], LIMIT_MIB, LOSS_COMPUTING_US, options.protection) as container:
            container.wait_until_ready()
            victim = cluster.fullest_donor()
            container.start()
            if kill:
                time.sleep(KILL_AFTER_SECONDS)
                victim.kill()
            return container.result()

    sides = list(in_turn(partial(run, kill=False), partial(run, kill=True), LOSS_RUNS))
    steps = [[1e6 / result["per_second"] for result in side] for side in sides]
    longest = [max(result["max"] for result in side) / 1000 for side in sides]
    print_table(["8 s of steady work", "calm", "fullest donor killed", "difference"], [
        ["µs a step, median", *(f"{statistics.median(side):.1f}" for side in steps),
         percent_more(*steps)],
        ["longest fault, ms", *(f"{wait:.1f}" for wait in longest), ""]])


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


def unspilled(cluster, _options, _raw):
    run = [SPILLWAY, "run", "--agent", cluster[0].socket, "--memory", "8G", "--"]
    alone, contained = map(statistics.median, in_turn(
        partial(milliseconds_for, ["true"]), partial(milliseconds_for, [*run, "true"]), STARTS))
    rows = [["to start and end", f"{alone:.1f}", f"{contained:.1f}", f"{contained - alone:+.1f}"]]
    for name in ("sort", "hashjoin"):
        command = WORKLOADS[name].command(1, UNSPILLED_PERCENT)
        sides = list(in_turn(partial(milliseconds_inside, [], command),
                             partial(milliseconds_inside, run, command), UNSPILLED_RUNS))
        rows.append([name, *(f"{statistics.median(side):.1f}" for side in sides),
                     percent_more(*sides)])
    print_table(["within the limit, median ms", "alone", "spillway run", "difference"], rows)


def start_cluster(options):
    return Cluster(hosts=HOSTS, lend="1G", delay_us=options.delay_us, engine="userfaultfd")


def main():
    parts = {"random": random_faults, "scan": scans, "loss": lost_donor, "unspilled": unspilled}
    parser = argparse.ArgumentParser(prog="python3 -m bench.faults", description=__doc__)
    parser.add_argument("--only", choices=parts, action="append")
    parser.add_argument("--delay-us", type=int, default=10, help="added to each round trip")
    parser.add_argument("--protection", help="as for `spillway run`")
    options = parser.parse_args()
    raw = raw_tcp(options.delay_us)
    with start_cluster(options) as cluster:
        for name in options.only or parts:
            parts[name](cluster, options, raw)


if __name__ == "__main__":
    main()
