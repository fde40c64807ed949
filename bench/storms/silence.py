"""One side stops answering: a donor under reads, or a borrower for minutes."""

import time

from harness import MIB, Cluster, process, wait_until
from harness.load import Load
from harness.network import cut_off, private_network, reconnect

from .outcome import read_back

AGENT_OVERHEAD = 16 * MIB


def lose_donor(fault, seconds=4):
    """How long reads stall when `fault` strikes the fullest donor."""
    with (private_network(), Cluster(hosts=5, slab="4M") as cluster,
          Load([cluster[0]] * 8, 16 * MIB, processes=1, rate=2000) as load):
        load.fill()
        victim = cluster.fullest_donor()
        load.report()
        fault(victim)
        time.sleep(seconds)
        report = load.report()
        return {"reads": len(report["reads_us"]),
                "longest_read_ms": max(report["reads_us"] + report["pending_read_us"]) / 1000,
                "longest_write_ms": max(report["writes_us"]) / 1000, **read_back(cluster, load)}


def silence_borrower(fault, seconds):
    """For that long, the borrower is "paused" or "cut off" from every donor."""
    with (private_network(), Cluster(hosts=4, slab="4M") as cluster,
          Load([cluster[0]] * 4, 32 * MIB, processes=1) as load):
        def resident():
            return sum(process.resident_bytes(host.pid) for host in cluster.hosts)

        idle = resident()
        load.fill()
        lent = cluster.lent_bytes()
        unreachable = cluster[1:] if fault == "cut off" else []
        for host in unreachable:
            cut_off(host)
        if fault == "paused":
            load.pause(load.processes[0])
        start = time.monotonic()
        wait_until(lambda: resident() < idle + AGENT_OVERHEAD, "the memory is free", seconds, 0.2)
        freed_after = time.monotonic() - start
        parked = sum(host.status()["parked_bytes"] for host in cluster.hosts)
        time.sleep(max(start + seconds - time.monotonic(), 0))
        for host in unreachable:
            reconnect(host)
        return {"lent_mib": lent / MIB, "parked_mib": parked / MIB,
                "seconds_until_freed": freed_after, **read_back(cluster, load)}
