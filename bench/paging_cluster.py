"""A cluster whose first host has the machine's swap, and what that swap has cost so far."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import GIB, Cluster, machine_swap

from .contenders import HOSTS, cpu_seconds


@contextlib.contextmanager
def paging_cluster(**options: Any) -> Iterator[Any]:
    """Takes Cluster's arguments, and waits its turn for the machine's swap."""
    usual = {"hosts": HOSTS, "lend": "8G", "engine": "swap"}
    with machine_swap.reserved(), Cluster(**usual | options) as cluster:
        # A real host has swap on from the start. A modelled one waits for its first container.
        cluster[0].command("run", "--memory", GIB, "--", "true")
        yield cluster


def cpu_seconds_of(cluster: Any) -> dict[str, float]:
    """The host's are its swap server's and its agent's. The kernel's reclaim counts as the job's."""
    return {"host": cpu_seconds(machine_swap.server_pid()) + cpu_seconds(cluster[0].pid),
            "donors": sum(cpu_seconds(donor.pid) for donor in cluster[1:])}


def pages_read() -> int:
    """From swap, by the kernel's count."""
    counts = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return int(counts["pswpin"])
