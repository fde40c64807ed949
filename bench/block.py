"""A volume behind a kernel device, beside a server that does nothing and beside raw TCP."""

import argparse
import contextlib
import shlex
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from harness import MIB, Cluster
from harness.program import BENCH_TOOL

from .device import raw_tcp, run_for_json
from .table import print_table

SIZE = 256 * MIB
WRITE_STREAM = "--name=stream --rw=randwrite --bs=128k --iodepth=16"
BURST = "--bs=4k --iodepth=32 --iodepth_batch=32 --iodepth_batch_complete_min=32"
THREADS = "--rw=randread --bs=8k --numjobs=8 --group_reporting"
RECLAIM = ("--name=reclaim --new_group --rw=randwrite --bsrange=4k-64k --iodepth=64 "
           "--thinktime=4000 --thinktime_blocks=64")
# fio's options. Only the first job is reported.
PATTERNS = {
    "read 4K": "--rw=randread --bs=4k",
    "read 32K": "--rw=randread --bs=32k",
    "read 4K, every 2 ms": "--rw=randread --bs=4k --thinktime=2000",
    "read 8K, 8 threads": f"{THREADS} --thinktime=200",
    "read 8K, 8 slow threads": f"{THREADS} --thinktime=2000",
    "read 8K, 8 threads beside writes": f"{THREADS} --thinktime=200 {RECLAIM}",
    "read 4K beside bursts": f"--rw=randread --bs=4k {WRITE_STREAM} --thinktime=8000 "
                             "--thinktime_blocks=16",
    "read 4K beside writes": f"--rw=randread --bs=4k {WRITE_STREAM}",
    "read 32K beside writes": f"--rw=randread --bs=32k {WRITE_STREAM}",
    "read 4K x32": "--rw=randread --bs=4k --iodepth=32",
    "read 4K x128": "--rw=randread --bs=4k --iodepth=128",
    "read 32K x64": "--rw=randread --bs=32k --iodepth=64",
    "read 128K x32": "--rw=randread --bs=128k --iodepth=32",
    "write 4K x16": "--rw=randwrite --bs=4k --iodepth=16",
    "write 4K x96": "--rw=randwrite --bs=4k --iodepth=96",
    "write 64K x96": "--rw=randwrite --bs=64k --iodepth=96",
    "write 128K x16": "--rw=randwrite --bs=128k --iodepth=16",
    "read 2M": "--rw=randread --bs=2m",
    "write 2M": "--rw=randwrite --bs=2m",
    "write 2M x4": "--rw=randwrite --bs=2m --iodepth=4",
    "read 2M beside writes of 2M": "--rw=randread --bs=2m --name=stream --rw=randwrite --bs=2m",
    "read 32 x 4K at once": f"--rw=read {BURST}",
    "write 32 x 4K at once": f"--rw=write {BURST}",
    "read 128K, 2 x64": "--rw=randread --bs=128k --iodepth=64 --numjobs=2 --group_reporting",
    "write 128K, 2 x64": "--rw=randwrite --bs=128k --iodepth=64 --numjobs=2 --group_reporting",
}


class Figures(NamedTuple):
    p50_us: float
    p99_us: float
    mib_per_second: float
    others_mib_per_second: float
    server_percent: float  # Of one processor.
    donors_percent: float


class Device(NamedTuple):
    nodes: list[str]
    servers: list[int]
    donors: list[int]


def processor_ms(pids: list[int]) -> float:
    # The id of a process's clock, as clock_getcpuclockid(3) makes it.
    return 1000 * sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def fio(device: Device, options: str) -> Figures:
    server_ms, donors_ms = processor_ms(device.servers), processor_ms(device.donors)
    report = run_for_json(["fio", f"--filename={':'.join(device.nodes)}",
                           "--file_service_type=random", "--direct=1", "--ioengine=libaio",
                           "--lat_percentiles=1", "--norandommap", "--randrepeat=0",
                           "--output-format=json", *options.split()])
    first, *others = (max(job["read"], job["write"], key=itemgetter("io_bytes"))
                      for job in report["jobs"])
    waits = first["lat_ns"]["percentile"]
    return Figures(waits["50.000000"] / 1000, waits["99.000000"] / 1000, first["bw_bytes"] / MIB,
                   sum(other["bw_bytes"] for other in others) / MIB,
                   100 * (processor_ms(device.servers) - server_ms) / first["runtime"],
                   100 * (processor_ms(device.donors) - donors_ms) / first["runtime"])


@contextlib.contextmanager
def filled_device(server: str, options: argparse.Namespace) -> Iterator[Device]:
    """Each server has donors of its own, from the same build."""
    words = shlex.split(server)
    build = next(Path(word).parent for word in words if Path(word).name == BENCH_TOOL.name)
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(
            hosts=1 + 2 * options.areas, lend="4G", delay_us=options.delay_us,
            park_limit=0 if options.no_disks else "1T", program=build / "spillway"))
        device = Device([], [], [host.pid for host in cluster.hosts[1:]])
        for _ in range(options.areas):
            folder = stack.enter_context(tempfile.TemporaryDirectory())
            process = stack.enter_context(subprocess.Popen(
                [*words, f"--folder={folder}", f"--size={SIZE}", f"--agent={cluster[0].socket}"],
                stdout=subprocess.PIPE, text=True))
            stack.callback(process.terminate)
            assert process.stdout
            if not (node := process.stdout.readline().strip()):
                raise RuntimeError(f"{server} did not start")
            device.nodes.append(node)
            device.servers.append(process.pid)
        fio(device, "--name=fill --rw=write --bs=128k --iodepth=16")
        yield device


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delay-us", type=int, default=10)
    parser.add_argument("--milliseconds", type=int, default=400, help="for each run")
    parser.add_argument("--areas", type=int, default=1, help="devices, over which requests spread")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--only", action="append", choices=PATTERNS, help="a pattern to run")
    parser.add_argument("--no-disks", action="store_true", help="donors do not write through")
    parser.add_argument("servers", nargs="*", help="commands to compare, which take turns",
                        default=[f"{BENCH_TOOL} block --do-nothing", f"{BENCH_TOOL} block"])
    options = parser.parse_args()
    raw = raw_tcp(options.delay_us)
    print(f"Raw TCP: {raw['p50_us']:.1f} µs for 4K, {raw['stream_bytes_per_second'] / MIB:.0f} MiB/s")
    rows = []
    with contextlib.ExitStack() as stack:
        devices = [stack.enter_context(filled_device(one, options)) for one in options.servers]
        for pattern in options.only or PATTERNS:
            job = f"--time_based --runtime={options.milliseconds}ms --name=timed {PATTERNS[pattern]}"
            rounds = [[fio(device, job) for device in devices] for _ in range(options.repeats)]
            for number, runs in enumerate(zip(*rounds), 1):
                rows.append([pattern, str(number),
                             *(f"{statistics.median(one):.0f} ({min(one):.0f}-{max(one):.0f})"
                               for one in zip(*runs))])
    for number, server in enumerate(options.servers, 1):
        print(f"Server {number}: {server}")
    print_table(["median (range)", "server", "p50 µs", "p99 µs", "MiB/s", "writes' MiB/s",
                 "server's CPU %", "donors' CPU %"], rows)


if __name__ == "__main__":
    main()
