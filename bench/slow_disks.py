"""Programs whose donors have slow disks: each its own, only every third, or one for all.

Needs root, and cgroup v1's block throttle.
"""

import argparse
import contextlib
import time

from harness import MIB
from harness.container import Container
from harness.throttle import throttled

from .catalog import WORKLOADS
from .paging_cluster import paging_cluster
from .reference import run_reference
from .table import print_table


@contextlib.contextmanager
def slow_cluster(disks, rate):
    with paging_cluster() as cluster, contextlib.ExitStack() as throttles:
        for host in cluster.hosts if disks != "shared" else ():
            host.configure(shared_disk=False)
            host.restart()
        alone = [[host] for host in cluster.hosts]
        groups = {"own": alone, "some": alone[1::3], "shared": [cluster.hosts]}[disks]
        for group in groups:
            pids = [host.pid for host in group]
            throttles.enter_context(throttled(pids, cluster.directory, rate))
        yield cluster


def measure(command, reference, overrun, disks, rate):
    with slow_cluster(disks, rate) as cluster:
        start = time.monotonic()
        with Container(cluster[0], reference.limit(overrun), command) as container:
            outcome = container.finish(600)
        seconds = time.monotonic() - start
        donors = [host.status() for host in cluster.hosts]
    if (outcome.status, outcome.output) != (0, reference.output):
        raise RuntimeError(f"{command} went wrong: {outcome.log}")
    return [round(seconds, 1), round(seconds / reference.seconds, 2),
            *(sum(donor[figure] for donor in donors) // MIB
              for figure in ("written_bytes", "saved_bytes")),
            sum(donor["delayed_writes"] for donor in donors)]


def main():
    parser = argparse.ArgumentParser(prog="python3 -m bench.slow_disks", description=__doc__)
    add = parser.add_argument
    add("programs", nargs="*", default=["sort", "matmul", "jvm"])
    add("--own", type=int, nargs="*", default=[100], help="MiB/s of each donor's disk")
    add("--some", type=int, nargs="*", default=[20], help="MiB/s of every third donor's")
    add("--shared", type=int, nargs="*", default=[300], help="MiB/s of one disk for all")
    add("--overrun", type=float, default=1.2, help="peak over limit")
    add("--percent", type=int, default=100, help="size of the programs' data")
    options = parser.parse_args()
    rows = []
    for name in options.programs:
        command = WORKLOADS[name].command(1, options.percent)
        reference = run_reference(command)
        rows += [[name, f"{disks}, {rate} MiB/s",
                  *measure(command, reference, options.overrun, disks, rate * MIB)]
                 for disks in ("own", "some", "shared") for rate in getattr(options, disks)]
    print_table(["", "disks", "seconds", "slowdown", "MiB to donors", "MiB saved", "writes held"],
                rows)


if __name__ == "__main__":
    main()
