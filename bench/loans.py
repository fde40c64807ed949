"""How long `spillway reclaim` takes to get local loans back from busy containers. Needs root.

Every container rewrites and checks all of its memory meanwhile, and checks it again afterwards.
The agent lends what it has measured that it can take back, which may be less than they want.
With --return-rate, all that they want must be resident first.
"""

import argparse
import contextlib
import math
import os
import sys
import threading
import time

from harness import MIB, wait_until
from harness.cluster import Host
from harness.container import Container
from harness.puppet import PUPPET, Puppet

from .paging_cluster import paging_cluster
from .table import print_table

DEADLINE_SECONDS = 2
LIMIT_MIB = {1: 2560, 25: 128}  # By the number of containers.
TROUBLES = ("none", "donor dies", "pool full")
PASSES = 1
FIGURES = {"MiB/s expected": "local_return_bytes_per_second", "MiB lent": "local_lent_bytes",
           "MiB in use": "local_used_bytes"}


def start_borrowers(cleanup, host, count, options):
    limit = LIMIT_MIB[count] * MIB
    puppets = [Puppet(cleanup.enter_context(Container(host, limit, [PUPPET])).process)
               for _ in range(count)]
    for puppet in puppets:
        puppet.do(f"grow {LIMIT_MIB[count] * 5 // 8}")
    for puppet in puppets:
        puppet.do(f"grow {LIMIT_MIB[count] * 3 // 8}")
    for puppet in puppets:
        puppet.do(f"grow {options.mib // count}")
    # While they grew, one may have held more than its share, and another been paged.
    for puppet in puppets:
        puppet.do("check")
    if options.return_rate:
        wait_until(lambda: all(puppet.ask("check") == "ok" and puppet.bytes_out() == 0
                               for puppet in puppets), "all is resident", 60)
    time.sleep(0.2)
    return puppets


def measure(count, trouble, options):
    """The host's status before the loans were called, and the seconds until they were back."""
    os.sync()  # The file system is still discarding what the last cluster wrote.
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(
            paging_cluster(lend=0 if trouble == "pool full" else "4G", lend_locally="8G",
                           loan_return_rate=options.return_rate))
        puppets = start_borrowers(cleanup, cluster[0], count, options)
        status = cluster[0].status()
        for puppet in puppets:
            puppet.send("write check " * PASSES)
        killer = threading.Timer(0.3, lambda: max(cluster[1:], key=Host.lent_bytes).kill())
        if trouble == "donor dies":
            killer.start()
            cleanup.callback(killer.join)
        began = time.monotonic()
        cluster[0].command("reclaim", "1T", check=False)
        seconds = time.monotonic() - began
        if any(int(puppet.cgroup.limit_file.read_text()) > LIMIT_MIB[count] * MIB
               for puppet in puppets):
            seconds = math.inf
        if any(puppet.ask("") != "ok" for puppet in puppets for _ in range(2 * PASSES)):
            sys.exit("a container read a wrong byte, or died")
    return status, seconds


def main():
    parser = argparse.ArgumentParser(prog="python3 -m bench.loans", description=__doc__)
    parser.add_argument("--mib", type=int, default=2048, help="of all loans together")
    parser.add_argument("--containers", type=int, nargs="+", choices=LIMIT_MIB,
                        default=[*LIMIT_MIB])
    parser.add_argument("--troubles", nargs="+", choices=TROUBLES, default=TROUBLES)
    parser.add_argument("--return-rate", help="`loan_return_rate`, in place of a measurement")
    options = parser.parse_args()
    results = [(count, trouble, *measure(count, trouble, options))
               for count in options.containers for trouble in options.troubles]
    print_table(["containers", "trouble", *FIGURES, "back in, s"],
                [[str(count), trouble, *(str(status[key] // MIB) for key in FIGURES.values()),
                  f"{seconds:.2f}"] for count, trouble, status, seconds in results])
    if any(status["local_used_bytes"] == 0 for *_, status, _ in results):
        return "where no loan was in use, the time proves nothing: was the disk busy?"
    return any(seconds > DEADLINE_SECONDS for *_, seconds in results)


if __name__ == "__main__":
    sys.exit(main())
