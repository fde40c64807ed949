"""What a page-out costs in time, processors, network and disk, for each way of keeping it safe.

One `spillway device` is rewritten in random 64 KiB blocks, and then checked. Slow disks need root,
and cgroup v1's block throttle.
"""

import argparse
import contextlib
import json
import subprocess
from pathlib import Path
from typing import Any

from harness import GIB, MIB, Cluster
from harness.device import Device
from harness.process import cpu_seconds
from harness.throttle import throttled

from .table import print_table

SIZE = 256 * MIB
DESIGNS: dict[str, dict[str, Any]] = {
    "through": {},
    "memory-2": {"unsaved_limit": "1G"},
    "memory-3": {"unsaved_limit": "1G", "protection": "3"},
    "memory-4+2": {"unsaved_limit": "1G", "protection": "4+2"},
}
SLOW = 125_000_000
DISKS = ("fast", "slow-donors", "all-slow", "none")


def disk_bytes(pid: int) -> int:
    counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(counters["write_bytes"])


def fio(device: Any, *options: str) -> Any:
    command = device.fio("--rw=randwrite", "--bs=64k", "--output-format=json", *options)
    output = subprocess.check_output(command, text=True)
    return json.loads(output[output.index("{"):])["jobs"][0]["write"]


def measure(design: str, disks: str, seconds: int) -> list[float]:
    settings = DESIGNS[design] | ({"park_limit": 0} if disks == "none" else {})
    with Cluster(hosts=7, lend="1G", **settings) as cluster, contextlib.ExitStack() as stack:
        for host in cluster.hosts[1:] if "slow" in disks else ():
            host.configure(shared_disk=False)
            host.restart()
            stack.enter_context(throttled([host.pid], cluster.directory, SLOW))
        device = stack.enter_context(Device(cluster[0], SIZE))
        if disks == "all-slow":
            stack.enter_context(throttled([device.process.pid], cluster.directory, SLOW))
        pids = [device.process.pid, *(host.pid for host in cluster.hosts)]

        def totals() -> list[float]:
            return [sum(map(cpu_seconds, pids)) * GIB, device.status()["sent_bytes"],
                    sum(map(disk_bytes, pids))]

        fio(device, "--iodepth=16")
        before = totals()
        bulk = fio(device, "--iodepth=16", "--norandommap", "--time_based", f"--runtime={seconds}")
        costs = [(end - start) / bulk["io_bytes"] for start, end in zip(before, totals())]
        lone = fio(device, "--number_ios=500", "--verify=crc32c")
    return [bulk["bw_bytes"] / MIB, lone["clat_ns"]["percentile"]["50.000000"] / 1000, *costs]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.disk_costs", description=__doc__)
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=list(DESIGNS))
    parser.add_argument("--disks", nargs="+", choices=DISKS, default=DISKS)
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    runs: dict[tuple[str, str], list[list[float]]] = {}
    for _ in range(options.repeats):
        for disks in options.disks:
            for design in options.designs:
                runs.setdefault((disks, design), []).append(measure(design, disks, options.seconds))
    print_table(["disks", "", "MiB/s", "a lone write, µs", "CPU s a GiB", "sent a byte", "to disk a byte"],
                [[*case, *(f"{min(column):.{digits}f} to {max(column):.{digits}f}"
                           for column, digits in zip(zip(*figures), (0, 0, 2, 2, 2)))]
                 for case, figures in runs.items()])


if __name__ == "__main__":
    main()
