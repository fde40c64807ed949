"""Thousands of volumes start to spill at the same instant."""

import time

from harness import KIB, Cluster
from harness.load import Load, quantile

from .outcome import read_back

SLAB = 256 * KIB
VOLUME_SIZE = 3 * SLAB // 2
SLABS_NEEDED = 4  # Two, with two copies of each.
EMPTIER_BY = 10


def herd(hosts, racks, volumes, fullness, processes, reserve_percent=0):
    """The volumes need `fullness` of the pool, the donors' reserve for repairs included.

    One host in forty offers ten times the usual.
    """
    weights = [EMPTIER_BY if i % 40 == 1 else 1 for i in range(hosts)]
    pool_slabs = volumes * SLABS_NEEDED / fullness
    offers = [round(pool_slabs * weight / sum(weights)) * SLAB for weight in weights]
    with Cluster(hosts, racks, lend=0, slab=SLAB, reserve_percent=reserve_percent) as cluster:
        for host, offer in zip(cluster.hosts, offers):
            host.lend(offer)
        borrower_hosts = [cluster[i % hosts] for i in range(volumes)]
        with Load(borrower_hosts, VOLUME_SIZE, processes) as load:
            start = time.monotonic()
            filled = load.fill()
            seconds = time.monotonic() - start
            lent = [host.lent_bytes() for host in cluster.hosts]
            shares = [sum(lent) * offer / sum(offers) for offer in offers]
            first = filled["first_acknowledgements_us"]
            return {"pool_used": sum(lent) / sum(offers), "least_share_slabs": min(shares) / SLAB,
                    "most_over_share": max(took / share for took, share in zip(lent, shares)),
                    "first_ack_p50_ms": quantile(first, 0.5) / 1000,
                    "first_ack_p99_ms": quantile(first, 0.99) / 1000, "seconds_to_fill": seconds,
                    "share_on_disk": filled["disk_bytes"] / (volumes * VOLUME_SIZE),
                    **read_back(cluster, load)}
