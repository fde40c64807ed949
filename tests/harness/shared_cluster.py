"""Usage: python3 -m harness.shared_cluster COMMAND...

Runs the command with one cluster up, whose first host has the machine's swap. The tests that are marked
`shares_cluster` all use it, and so can run at once.
"""

import os
import subprocess
import sys
from pathlib import Path

from . import machine_swap
from .cluster import Cluster
from .program import CRASH

DIRECTORY = "SPILLWAY_TEST_SHARED_CLUSTER"
SHAPE = {"hosts": 5, "lend": "4G", "slab": "4M"}


def is_up():
    return DIRECTORY in os.environ


def find():
    """None unless this process runs under such a command."""
    return Cluster(**SHAPE).adopt(Path(os.environ[DIRECTORY])) if is_up() else None


def main():
    with machine_swap.reserved(), Cluster(**SHAPE) as cluster:
        cluster[0].command("run", "--memory", "64M", "--", "true")  # Swap comes with the first container.
        status = subprocess.call(sys.argv[1:], env={**os.environ, DIRECTORY: str(cluster.directory)})
        logs = cluster.logs()
    if status != 0 or CRASH.search(logs):
        print(*(line for line in logs.splitlines() if " info: " not in line), sep="\n")
    return status or bool(CRASH.search(logs))


if __name__ == "__main__":
    sys.exit(main())
