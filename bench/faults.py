"""The cost of paging itself: one fault, a scan, and a container that never spills. Needs root."""

import argparse
import itertools
import json
import statistics
import subprocess
import time

from harness import MIB, SPILLWAY, Cluster
from harness.container import Container
from harness.puppet import PROGRAMS

from .catalog import WORKLOADS
from .contenders import HOSTS
from .device import raw_tcp
from .table import print_table

LIMIT_MIB = 256
THREADS = (1, 8)
RANDOM_MODES = {"random": "reading", "dirty": "writing"}
STARTS = 40
UNSPILLED_RUNS = 5
UNSPILLED_PERCENT = 20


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


def median_seconds(commands, runs):
    """Of each command, taking them in turn."""
    def timed(command):
        start = time.perf_counter()
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return time.perf_counter() - start

    rounds = [[timed(command) for command in commands] for _ in range(runs)]
    return [statistics.median(column) for column in zip(*rounds)]


def unspilled(cluster, _options, _raw):
    run = [SPILLWAY, "run", "--agent", cluster[0].socket, "--memory", "8G", "--"]
    jobs = [("true", ["true"], STARTS)] + [
        (name, WORKLOADS[name].command(1, UNSPILLED_PERCENT), UNSPILLED_RUNS)
        for name in ("sort", "pandas")]
    rows = []
    for name, command, runs in jobs:
        alone, contained = median_seconds([command, run + command], runs)
        rows.append([name, f"{1000 * alone:.1f}", f"{1000 * contained:.1f}",
                     f"{1000 * (contained - alone):+.1f}"])
    print_table(["within the limit, median ms", "alone", "spillway run", "difference"], rows)


def main():
    parts = {"random": random_faults, "scan": scans, "unspilled": unspilled}
    parser = argparse.ArgumentParser(prog="python3 -m bench.faults", description=__doc__)
    parser.add_argument("--only", choices=parts, action="append")
    parser.add_argument("--delay-us", type=int, default=10, help="added to each round trip")
    parser.add_argument("--protection", help="as for `spillway run`")
    options = parser.parse_args()
    raw = raw_tcp(options.delay_us)
    with Cluster(hosts=HOSTS, lend="1G", delay_us=options.delay_us) as cluster:
        for name in options.only or parts:
            parts[name](cluster, options, raw)


if __name__ == "__main__":
    main()
