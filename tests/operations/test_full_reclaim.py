"""A donor has 38 GiB back from 500 borrowers within 2 s, even without huge pages."""

import selectors
import subprocess
import time

import pytest

from harness import GIB, MIB, SPILLWAY, machine_swap, process, wait_until, wire
from harness.checks import KnownFailure, give_up, known_failure_if
from operations.test_small_pages import WITHOUT_HUGE_PAGES

SIZE, SLAB, BORROWERS = 38 * GIB, 32 * MIB, 500


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 2050: the kernel frees small pages too slowly")
def test_it_is_in_time(start_cluster):
    if machine_swap.meminfo()["MemAvailable"] < 2 * SIZE:
        give_up("THIS IS UNTESTED: it needs 76 GiB of free memory")
    cluster = start_cluster(hosts=1, lend=SIZE * 9 // 8, slab=SLAB, park_limit=0, lease_seconds=300)
    [donor], secret = cluster.hosts, (cluster.directory / "secret").read_bytes().strip()
    donor.restart(WITHOUT_HUGE_PAGES)
    waiting = selectors.DefaultSelector()
    for i in range(BORROWERS):
        borrower = wire.Caller(donor, secret, f"127.8.{i // 250}.{i % 250 + 1}")
        slabs = range(1, 1 + len(range(i, SIZE // SLAB, BORROWERS)))
        assert all(borrower.lease(slab, SLAB) for slab in slabs)
        waiting.register(borrower.socket, selectors.EVENT_READ, (borrower, slabs))
    wait_until(lambda: process.resident_bytes(donor.pid) >= SIZE, "the slabs are in memory", seconds=120)

    connections = list(waiting.get_map().values())
    began = time.monotonic()
    with subprocess.Popen([SPILLWAY, "reclaim", "1T", "--agent", donor.socket]):
        while waiting.get_map():
            for recalled, _ in waiting.select():
                borrower, slabs = waiting.unregister(recalled.fileobj).data
                for slab in slabs:
                    borrower.send(wire.RELEASE, slab)
        assert time.monotonic() - began < 1, f"the {len(connections)} borrowers were slow"
        wait_until(lambda: process.resident_bytes(donor.pid) < 64 * MIB, "the memory is back")
        known_failure_if(time.monotonic() - began > 2)
