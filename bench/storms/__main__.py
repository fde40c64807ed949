"""Runs the storms at full size: 200 agents, thousands of volumes, and twice --reclaim-gib of memory."""

import argparse

from harness import GIB, MIB, Host
from harness.network import cut_off

from ..table import print_table
from .herd import herd
from .rack import rack_loss
from .reclaim import reclaim
from .silence import lose_donor, silence_borrower

HOSTS = 200
BORROWERS = 500
SLAB = 8 * MIB
READ_RATES = {64: 2000, 16: 4000}  # By the scale of a rack storm.


def reclaim_storms(options):
    # A volume leases its next slab before it needs it.
    slabs = max(round(options.reclaim_gib * GIB / BORROWERS / SLAB) - 1, 1)
    return {name: reclaim(BORROWERS, slabs * SLAB - MIB, SLAB, paused_tenths, one_disk=True)
            for name, paused_tenths in (("none paused", 0), ("a tenth paused", 1))}


def last_copy_storms(_):
    """Every page is a last copy, and there are more than a disk writes in the deadline."""
    return {f"{fate}, {mib * BORROWERS} MiB, unsaved {limit}":
            reclaim(BORROWERS, mib * MIB, (mib + mib % 2) * MIB, other_holder=fate,
                    unsaved_limit=limit)
            for limit in (0, "2G") for mib in (1, 3, 7) for fate in ("reclaims", "crashes")}


def herd_storms(_):
    return {f"{fullness:.0%} full": herd(HOSTS, 20, 3000, fullness, processes=12)
            for fullness in (0.25, 0.9, 1.3)}


def _rack_loss(fault, scale, hosts=HOSTS, **options):
    """At any scale a host has as much to repair, for its link, as in the simulated fleet."""
    return rack_loss(hosts, hosts * 4 // 5, 768 * MIB // scale, fault, processes=8,
                     rate=READ_RATES[scale], scale=scale, **options)


def rack_storms(_):
    return {f"{fault}, 1/{scale}": _rack_loss(fault, scale)
            for scale in READ_RATES for fault in ("kill", "silence")}


def rack_controls(_):
    """Tell whether reads at 1/16 wait for the links, or for this machine's processors."""
    return {"no link caps": _rack_loss("kill", 16, capped=False),
            "50 hosts": _rack_loss("kill", 16, hosts=50)}


def stall_storms(_):
    return {fault.__name__: lose_donor(fault) for fault in (Host.kill, Host.pause, cut_off)}


def silence_storms(_):
    return {fault: silence_borrower(fault, 120) for fault in ("paused", "cut off")}


STORMS = {"reclaim": reclaim_storms, "last-copies": last_copy_storms, "herd": herd_storms,
          "rack": rack_storms, "rack-controls": rack_controls, "stall": stall_storms,
          "silence": silence_storms}


def main():
    parser = argparse.ArgumentParser(prog="python3 -m bench.storms", description=__doc__)
    parser.add_argument("--only", choices=STORMS, nargs="+", default=list(STORMS))
    parser.add_argument("--reclaim-gib", type=int, default=40, help="what the donor holds")
    options = parser.parse_args()
    for name in options.only:
        runs = STORMS[name](options)
        figures = next(iter(runs.values()))
        print_table([name, *runs], [[figure, *(round(run[figure], 2) for run in runs.values())]
                                    for figure in figures])


main()
