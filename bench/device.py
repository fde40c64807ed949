"""A volume's latency and throughput, beside raw TCP and nbdkit's memory plugin in the same run."""

import argparse
import contextlib
import json
import statistics
import subprocess
import time

from harness import MIB, Cluster, Device, process, wait_until
from harness.device import fio_command
from harness.program import BENCH_TOOL

from .table import print_table

SIZE = 512 * MIB
QUANTILES = ("p50_us", "p99_us", "p999_us")
HEADING = ["p50 µs", "p99 µs", "p99.9 µs", "MiB/s"]
FIO_PATTERNS = {
    "read 4K": ("randread", "4k", 1),
    "read 4K x32": ("randread", "4k", 32),
    "read 256K x8": ("randread", "256k", 8),
    "write 256K x8": ("randwrite", "256k", 8),
    "write 4K": ("randwrite", "4k", 1),
    "write 4K x32": ("randwrite", "4k", 32),
}


def run_for_json(command):
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return json.loads(output[output.index("{"):])


def raw_tcp(delay_us, seconds=1):
    """A polled 4 KiB exchange's quantiles, and a stream's rate."""
    result = run_for_json([BENCH_TOOL, "raw", f"--delay-us={delay_us}",
                           f"--milliseconds={seconds * 1000:.0f}"])
    return {**result["exchange"], "stream_bytes_per_second": result["stream_bytes_per_second"]}


def library(host, seconds, size=SIZE, protection="2"):
    return run_for_json([BENCH_TOOL, "library", "--agent", host.socket, f"--size={size}",
                         f"--protection={protection}", f"--milliseconds={seconds * 1000:.0f}"])


def donors(delay_us):
    return Cluster(hosts=7, lend="2G", delay_us=delay_us)


def cells(latency, bytes_per_second):
    return [*(f"{latency[key]:.1f}" for key in QUANTILES), f"{bytes_per_second / MIB:.0f}"]


def compare_reads(options):
    """Runs the two in turn, several times, since a shared machine drifts."""
    rows, undelayed = [], None
    for delay_us in sorted({0, 5, options.delay_us, 20}):
        with donors(delay_us) as cluster:
            pairs = [(raw_tcp(delay_us, 0.3)["p50_us"],
                      library(cluster[0], 0.3, 64 * MIB)["read 4K"]["latency"]["p50_us"])
                     for _ in range(options.repeats)]
        raw, ours = map(statistics.median, zip(*pairs))
        undelayed = undelayed or ours
        rows.append([delay_us, f"{raw:.1f}", f"{ours:.1f}", f"{ours - undelayed:.1f}",
                     " ".join(f"{b / a:.2f}" for a, b in pairs)])
    print_table(["delay asked µs", "raw TCP p50 µs", "library p50 µs", "delay seen µs",
                 "library / raw, each run"], rows)


def compare_library(cluster, options):
    raw = raw_tcp(options.delay_us, options.seconds)
    ours = library(cluster[0], options.seconds, protection=options.protection)
    print_table(["through the library", *HEADING], [
        ["raw TCP exchange, and stream", *cells(raw, raw["stream_bytes_per_second"])],
        *([name, *cells(ours[name]["latency"], ours[name]["bytes_per_second"])]
          for name in FIO_PATTERNS)])
    print(f"\nThe volume counts its metadata as {ours['metadata_bytes'] / SIZE:.2%} of the data.")


@contextlib.contextmanager
def nbdkit(directory):
    socket, ready = directory / "nbdkit.sock", directory / "nbdkit.pid"
    command = ["nbdkit", "--foreground", "--unix", socket, "--pidfile", ready, "memory", str(SIZE)]
    with subprocess.Popen(command) as server:
        try:
            wait_until(ready.exists, "nbdkit serves")
            yield f"nbd+unix:///?socket={socket}"
        finally:
            server.terminate()


def fio(uri, pattern, seconds):
    access, block, depth = FIO_PATTERNS[pattern]
    report = run_for_json(fio_command(
        uri, SIZE, f"--rw={access}", f"--bs={block}", f"--iodepth={depth}", "--time_based",
        f"--runtime={seconds}", "--lat_percentiles=1", "--output-format=json"))
    job = report["jobs"][0][access.removeprefix("rand")]
    latency = {key: job["lat_ns"]["percentile"][f"{percent:f}"] / 1000
               for key, percent in zip(QUANTILES, (50, 99, 99.9))}
    return cells(latency, job["bw_bytes"])


def compare_nbd(cluster, options):
    with Device(cluster[0], SIZE, options.protection) as device, nbdkit(cluster.directory) as rival:
        servers = {"spillway device": device.uri, "nbdkit memory (local)": rival}
        for uri in servers.values():
            run_for_json(fio_command(uri, SIZE, "--rw=write", "--bs=256k", "--output-format=json"))
        print_table(["through NBD, by fio", "server", *HEADING],
                    [[pattern, name, *fio(uri, pattern, options.seconds)]
                     for pattern in FIO_PATTERNS for name, uri in servers.items()])
        report_idle([host.pid for host in cluster.hosts], device.process.pid)


def report_idle(agents, device, seconds=10):
    time.sleep(3)
    before = {pid: process.cpu_seconds(pid) for pid in (*agents, device)}
    time.sleep(seconds)
    share = {pid: (process.cpu_seconds(pid) - start) / seconds for pid, start in before.items()}
    print(f"\nIdle, the busiest agent uses {max(map(share.get, agents)):.2%} of a core, "
          f"and the device {share[device]:.2%}.")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--delay-us", type=int, default=10)
    parser.add_argument("--protection", default="2")
    parser.add_argument("--seconds", type=int, default=2, help="for each pattern")
    parser.add_argument("--repeats", type=int, default=5, help="of the comparison with raw TCP")
    options = parser.parse_args()
    compare_reads(options)
    with donors(options.delay_us) as cluster:
        compare_library(cluster, options)
        compare_nbd(cluster, options)


if __name__ == "__main__":
    main()
