"""A whole rack fails at once, and repair competes with reads for capped links."""

import os
import signal
import time

from harness import MIB, Cluster
from harness.load import Load, quantile

from .outcome import read_back, watch_repair

RACKS = 5
SIGNALS = {"kill": signal.SIGKILL, "silence": signal.SIGSTOP}

HOST_LINK = 2976 * MIB  # 25 Gbit/s.
REPAIR_RATE = 512 * MIB
OVERSUBSCRIPTION = 4


def strike(cluster, rack, fault):
    for host in cluster.hosts:
        if host.rack == rack:
            os.kill(host.pid, SIGNALS[fault])


def rack_loss(hosts, volumes, volume_size, fault, processes, rate, scale=16, capped=True):
    """Afterwards a second rack is killed, which loses pages unless protection really was whole.

    Links and the repair rate are divided by `scale`, so that one machine can fill those of hundreds
    of hosts.
    """
    link = HOST_LINK // scale if capped else 0
    with Cluster(hosts, RACKS, lend="2G", slab="2M", repair_rate=REPAIR_RATE // scale,
                 host_link=link, rack_link=link * hosts // RACKS // OVERSUBSCRIPTION) as cluster:
        survivors = [host for host in cluster.hosts if host.rack != 0]
        borrower_hosts = [survivors[i % len(survivors)] for i in range(volumes)]
        with Load(borrower_hosts, volume_size, processes, rate) as load:
            load.fill()
            time.sleep(1)
            load.report()
            time.sleep(3)
            calm = load.report()["reads_us"]
            strike(cluster, 0, fault)
            whole_after, during = watch_repair(load, at_least_seconds=6)
            repaired = load.report()["pages_repaired"]
            strike(cluster, 1, "kill")
            return {"seconds_until_whole": whole_after, "repaired_pages": repaired,
                    "calm_p99_us": quantile(calm, 0.99), "repair_p99_us": quantile(during, 0.99),
                    "calm_longest_ms": max(calm) / 1000, "repair_longest_ms": max(during) / 1000,
                    **read_back(cluster, load)}
