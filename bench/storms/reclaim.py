"""A donor takes everything back from hundreds of borrowers, some of them paused."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, Cluster, Host, process, wait_until
from harness.load import Load

from .outcome import read_back, watch_repair

PROCESSES = 10
REPAIR_RATE = 512 * MIB


def _fill(load, donor, other, spares):
    """Puts every page on the two donors, and only then lets the spares lend. Returns its time."""
    for host in (donor, other):
        host.lend("1T")
    start = time.monotonic()
    load.fill()
    fill_seconds = time.monotonic() - start
    for host in spares:
        host.lend("1T")
    wait_until(lambda: process.resident_bytes(donor.pid) >= donor.lent_bytes(),
               "the donor's slabs are all in memory", 120, interval=0.2)
    return fill_seconds


def _reclaim_all(host: Host) -> None:
    """Returns when the memory is back, even if that is late."""
    result = host.command("reclaim", "1024T", check=False)
    if result.returncode != 0:
        if "is late" not in result.stderr:
            raise RuntimeError(f"the reclaim failed: {result.stderr}")
        wait_until(lambda: host.lent_bytes() == 0, "the overdue memory is back", 120)


def reclaim(borrowers, volume_size, slab, paused_tenths=1, other_holder="stays", one_disk=False,
            **settings):
    """Two donors hold a copy of every page. The other one "stays", "reclaims" too, or "crashes".

    With `one_disk`, the machine's disk stands for the measured donor's, and the others have none.
    """
    # One host stands for all the borrowers' hosts, so it gets all their repair bandwidth.
    with (Cluster(hosts=5, lend=0, slab=slab, repair_rate=borrowers * REPAIR_RATE,
                  **settings) as cluster,
          Load([cluster[0]] * borrowers, volume_size, PROCESSES) as load):
        donor, other, *spares = cluster[1:]
        for host in (other, *spares) if one_disk else ():
            host.configure(park_limit=0)
            host.restart()
        idle = process.resident_bytes(donor.pid)
        fill_seconds = _fill(load, donor, other, spares)
        lent, resident = donor.lent_bytes(), process.resident_bytes(donor.pid)
        for paused in load.processes[:paused_tenths]:
            load.pause(paused)
        if other_holder == "crashes":
            other.kill()
        load.report()

        start = time.monotonic()
        with ThreadPoolExecutor() as pool:
            list(pool.map(_reclaim_all, [donor, other] if other_holder == "reclaims" else [donor]))
        seconds = time.monotonic() - start
        kept = process.resident_bytes(donor.pid) - idle
        status = donor.status()
        during = load.report()
        waits_us = during.get("reads_us", []) + during.get("pending_read_us", [])

        load.resume()
        whole_after, _ = watch_repair(load, at_least_seconds=1)
        return {"lent_mib": lent / MIB, "resident_before_mib": (resident - idle) / MIB,
                "resident_after_mib": kept / MIB, "seconds": seconds,
                "fill_seconds": fill_seconds,
                "parked_mib": status["parked_bytes"] / MIB,
                "times_unfit": donor.log.read_text().count("asking the borrowers to leave"),
                "late_reclaims": status["late_reclaims"],
                "longest_read_ms": max(waits_us, default=0) / 1000,
                "seconds_until_whole": whole_after, **read_back(cluster, load)}
