"""Many containers spilling on one host: whether any starves, and what they cost. Needs root.

Every other container faults as fast as it can, and the rest compute between faults. The donors
share the cores, as if they had other tenants too.
"""

import argparse
import contextlib
import os
import statistics
import time

from harness import Cluster, process

from .contenders import HOSTS
from .paced import Paced
from .table import print_table

LIMIT_MIB = 64
COMPUTING_US = (0, 500)
SETTLING_SECONDS = 3
WATCHED_SECONDS = 5  # Less than the programs run for.


def cores_used(*groups):
    """By each group of processes, over the next few seconds."""
    def spent():
        return [sum(map(process.cpu_seconds, group)) for group in groups]

    before, start = spent(), time.monotonic()
    time.sleep(WATCHED_SECONDS)
    return [(new - old) / (time.monotonic() - start) for old, new in zip(before, spent())]


def describe(computing_us, results):
    rates = sorted(result["per_second"] for result in results)
    median = statistics.median(rates)
    return [f"{len(results)} computing for {computing_us} µs", f"{sum(rates):.0f}",
            f"{rates[0] / median:.2f}", f"{rates[-1] / median:.2f}",
            *(f"{statistics.median(result[name] for result in results):.0f}"
              for name in ("p50", "p99")),
            f"{max(result['max'] for result in results) / 1000:.0f}"]


def measure(cluster, count):
    with contextlib.ExitStack() as stack:
        crowd = [stack.enter_context(Paced(cluster[0], LIMIT_MIB, COMPUTING_US[i % 2]))
                 for i in range(count)]
        for container in crowd:
            container.wait_until_ready()
        groups = ([container.process.pid for container in crowd],
                  [host.pid for host in cluster.hosts])
        time.sleep(SETTLING_SECONDS)
        idle = cores_used(*groups)
        for container in crowd:
            container.start()
        busy = cores_used(*groups)
        results = [container.result() for container in crowd]
    print_table([f"on {len(os.sched_getaffinity(0))} cores", "faults a second", "slowest / median",
                 "fastest / median", "p50 µs", "p99 µs", "longest ms"],
                [describe(computing, results[i::2]) for i, computing in enumerate(COMPUTING_US)])
    print_table(["cores used by", "all pagers", "all agents"],
                [[name, *(f"{cores:.3f}" for cores in used)]
                 for name, used in (("idle, with pages out", idle), ("faulting", busy))])


def main():
    parser = argparse.ArgumentParser(prog="python3 -m bench.crowd", description=__doc__)
    parser.add_argument("--containers", type=int, default=25, help="at least two")
    parser.add_argument("--cores", type=int, help="confine everything to so many")
    parser.add_argument("--delay-us", type=int, default=10, help="added to each round trip")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:options.cores])
    with Cluster(hosts=HOSTS, lend="4G", delay_us=options.delay_us, engine="userfaultfd") as cluster:
        measure(cluster, options.containers)


if __name__ == "__main__":
    main()
