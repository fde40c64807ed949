"""How long `spillway reclaim` takes to get local loans back from busy containers. Needs root.

Every container rewrites and checks all of its memory meanwhile, and checks it again afterwards.
"""

import argparse
import contextlib
import sys
import threading
import time

from harness import MIB, Cluster, wait_until
from harness.container import Container
from harness.puppet import PUPPET, Puppet

from .table import print_table

DEADLINE_SECONDS = 2
LIMIT_MIB = {1: 2560, 25: 128}  # By the number of containers.
TROUBLES = ("none", "donor dies", "pool full")
PASSES = 1


def start_borrowers(cleanup, host, count, loan_mib):
    limit = LIMIT_MIB[count] * MIB
    puppets = [Puppet(cleanup.enter_context(Container(host, limit, [PUPPET])).pager)
               for _ in range(count)]
    for puppet in puppets:
        puppet.do(f"grow {LIMIT_MIB[count] * 5 // 8}")
    for puppet in puppets:
        puppet.do(f"grow {LIMIT_MIB[count] * 3 // 8}")
    for puppet in puppets:
        puppet.do(f"grow {loan_mib // count}")
    # While they grew, one may have held more than its share, and another been paged.
    wait_until(lambda: all(puppet.ask("check") == "ok" and puppet.bytes_out() == 0
                           for puppet in puppets), "all is resident", 60)
    time.sleep(0.2)
    return puppets


def measure(count, trouble, options):
    """The MiB of loans in use, and the seconds until they were back."""
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(Cluster(hosts=8, lend=0 if trouble == "pool full" else "4G",
                                                lend_locally="8G", loan_return_rate="8G"))
        puppets = start_borrowers(cleanup, cluster[0], count, options.mib)
        used = cluster[0].status()["local_used_bytes"]
        for puppet in puppets:
            puppet.send("write check " * PASSES)
        killer = threading.Timer(0.3, lambda: cluster.fullest_donor().kill())
        if trouble == "donor dies":
            killer.start()
            cleanup.callback(killer.join)
        began = time.monotonic()
        cluster[0].command("reclaim", "1T", check=False)
        seconds = time.monotonic() - began
        if any(puppet.ask("") != "ok" for puppet in puppets for _ in range(2 * PASSES)):
            sys.exit("a container read a wrong byte, or died")
    return used // MIB, seconds


def main():
    parser = argparse.ArgumentParser(prog="python3 -m bench.loans", description=__doc__)
    parser.add_argument("--mib", type=int, default=2048, help="of all loans together")
    parser.add_argument("--containers", type=int, nargs="+", choices=LIMIT_MIB,
                        default=[*LIMIT_MIB])
    parser.add_argument("--troubles", nargs="+", choices=TROUBLES, default=TROUBLES)
    options = parser.parse_args()
    results = [(count, trouble, *measure(count, trouble, options))
               for count in options.containers for trouble in options.troubles]
    print_table(["containers", "trouble", "MiB on loan", "back in, s"],
                [[str(count), trouble, str(used), f"{seconds:.2f}"]
                 for count, trouble, used, seconds in results])
    return any(seconds > DEADLINE_SECONDS for *_, seconds in results)


if __name__ == "__main__":
    sys.exit(main())
