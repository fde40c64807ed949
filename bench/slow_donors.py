"""What a donor that stalls, loses packets or has a slow link costs a program that waits for pages.

It needs root, for a network namespace. Each line is one run of fio through `spillway device`.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

from harness import MIB, Cluster, network
from harness.cluster import Host
from harness.device import Device

SIZE = 128 * MIB
RUNS_BETWEEN_STALLS_SECONDS = 0.0001


def _stutter(pid: int, seconds: float) -> None:
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(pid, signal.SIGCONT)
        time.sleep(RUNS_BETWEEN_STALLS_SECONDS)


@contextlib.contextmanager
def stalling(seconds: float, donor: Host) -> Iterator[None]:
    stopper = multiprocessing.Process(target=_stutter, args=(donor.pid, seconds), daemon=True)
    stopper.start()
    try:
        yield
    finally:
        stopper.kill()
        stopper.join()
        donor.resume()


def _run(words: str) -> None:
    subprocess.run(words.split(), check=True)


def _address_of(donor: Host) -> str:
    return str(donor.status()["listen"]).split(":")[0]


@contextlib.contextmanager
def losing(percent: int, donor: Host) -> Iterator[None]:
    """Only inside a private network."""
    _run("nft add table ip loss { chain in { type filter hook input priority 0; }; }")
    try:
        for end in ("saddr", "daddr"):
            _run(f"nft add rule ip loss in ip {end} {_address_of(donor)} "
                 f"numgen random mod 100 < {percent} drop")
        yield
    finally:
        _run("nft delete table ip loss")


@contextlib.contextmanager
def sending_at(rate: str, donor: Host) -> Iterator[None]:
    """Only inside a private network."""
    _run("tc qdisc add dev lo root handle 1: htb")
    try:
        _run(f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 65536")
        _run(f"tc filter add dev lo parent 1: u32 match ip src {_address_of(donor)} flowid 1:1")
        yield
    finally:
        _run("tc qdisc del dev lo root")


AILMENTS: dict[str, Callable[[Host], contextlib.AbstractContextManager[Any]]] = {
    "none": contextlib.nullcontext,
    **{f"stalls-{ms}ms": partial(stalling, ms / 1000) for ms in (2, 5, 20)},
    "loss": partial(losing, 2),
    **{f"link-{rate}": partial(sending_at, rate) for rate in ("20mbit", "200mbit")},
}


def requests_a_second(device: Device, seconds: int, percent_writes: int) -> float:
    output = subprocess.check_output(device.fio(
        "--rw=randrw", f"--rwmixwrite={percent_writes}", "--bs=4k", "--time_based",
        f"--runtime={seconds}", "--output-format=json"), text=True)
    job = json.loads(output[output.index("{"):])["jobs"][0]
    return float(job["read"]["iops"] + job["write"]["iops"])


def most_read(cluster: Cluster) -> Host:
    return max(cluster.hosts, key=lambda host: int(host.status()["read_bytes"]))


def measure(ailment: str, seconds: int, percent_writes: int, protection: str) -> dict[str, Any]:
    with (network.private_network(), Cluster(8, 4, lend="1G") as cluster,
          Device(cluster[0], SIZE, protection) as device):
        device.fill()
        before = requests_a_second(device, 2, percent_writes)
        with AILMENTS[ailment](most_read(cluster)):
            ailing = requests_a_second(device, seconds, percent_writes)
            status = device.status()
        calm = (before + requests_a_second(device, 2, percent_writes)) / 2
    return {"ailment": ailment, "calm_requests_a_second": round(calm),
            "slowdown": round(calm / ailing, 2),
            **{figure: status.get(figure) for figure in ("slow_donors", "hedged_reads", "pages_in")}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ailments", nargs="*", help=f"all by default: {' '.join(AILMENTS)}")
    parser.add_argument("--seconds", type=int, default=5)
    parser.add_argument("--percent-writes", type=int, default=0)
    parser.add_argument("--protection", default="2")
    options = parser.parse_args()
    for ailment in options.ailments or AILMENTS:
        print(json.dumps(measure(ailment, options.seconds, options.percent_writes,
                                 options.protection)), flush=True)


if __name__ == "__main__":
    main()
