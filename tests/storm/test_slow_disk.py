"""A reclaim loses nothing, and by default keeps its deadline, on a disk that has just turned slow, or hangs."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from bench.storms.outcome import read_back
from harness import MIB, Cluster, wait_until
from harness.cgroup import Cgroup
from harness.checks import needs_root
from harness.cluster import Host
from harness.load import Load
from harness.throttle import HUNG, throttled

SLOW = 10 * MIB
BORROWERS = 4
SIZE = 64 * MIB
# The disk's eight buffers of 512 KiB, and what the connections have left on the heap.
OVERHEAD = 10 * MIB


@needs_root
@pytest.mark.alone
@pytest.mark.parametrize("disk_rate, other_holder, borrowers", [
    (SLOW, "stays", "paused"), (HUNG, "stays", "paused"),
    (HUNG, "crashes", "answer"), (SLOW, "crashes", "paused")])
@pytest.mark.parametrize("unsaved_limit", [0, "2G"])
def test_a_reclaim_waits_only_for_pages_that_are_on_no_disk(disk_rate, other_holder, borrowers,
                                                            unsaved_limit):
    cluster = Cluster(hosts=5, lend=0, slab="32M", unsaved_limit=unsaved_limit, refusal_grace_seconds=5)
    must_be_late = unsaved_limit != 0 and borrowers == "paused"
    with Cgroup.create() as cgroup, cluster:
        borrower, donor, other, *spares = cluster.hosts
        donor.restart(cgroup.wrap([]))
        with Load([borrower] * BORROWERS, SIZE, processes=1) as load:
            idle = cgroup.uncached_bytes()
            for host in (donor, other):
                host.lend("1G")
            load.fill()
            for host in spares:
                host.lend("1G")
            assert cgroup.uncached_bytes() - idle >= BORROWERS * SIZE
            with throttled([donor.pid], donor.directory, disk_rate):
                if borrowers == "paused":
                    load.pause(load.processes[0])
                if other_holder == "crashes":
                    other.kill()
                start = time.monotonic()
                result = donor.command("reclaim", "1T", check=not must_be_late)
                assert time.monotonic() - start < 2
                overdue = donor.status()["overdue_bytes"]
                assert ("is late" in result.stderr) == (overdue > 0) == must_be_late
                assert cgroup.uncached_bytes() - idle < overdue + OVERHEAD
            wait_until(lambda: cgroup.uncached_bytes() - idle < OVERHEAD, "the disk has caught up", 10)
            load.resume()
            figures = read_back(cluster, load)
    assert (figures["wrong_pages"], figures["lost_pages"], figures["crashes"]) == (0, 0, 0)


@needs_root
@pytest.mark.alone
@pytest.mark.parametrize("disk_rate", [SLOW // 10, HUNG])
def test_a_reclaim_keeps_a_paused_borrowers_last_copies_on_any_disk(disk_rate):
    with Cluster(hosts=3, lend="1G", slab="32M") as cluster:
        borrower, donor, other = cluster.hosts
        with Load([borrower], SIZE, processes=1) as load:
            load.fill()
            with throttled([donor.pid], donor.directory, disk_rate):
                load.pause(load.processes[0])
                other.wipe()
                start = time.monotonic()
                donor.reclaim()
                assert time.monotonic() - start < 2
                assert donor.status()["overdue_bytes"] == 0
            load.resume()
            figures = read_back(cluster, load)
    assert (figures["wrong_pages"], figures["lost_pages"], figures["crashes"]) == (0, 0, 0)


@needs_root
@pytest.mark.alone
@pytest.mark.parametrize("unsaved_limit", [0, "40M"])
def test_disks_that_were_slow_from_the_start_lose_nothing(unsaved_limit):
    """40M is what they write in half of a reclaim's time."""
    cluster = Cluster(hosts=3, lend="1G", unsaved_limit=unsaved_limit)
    with cluster, contextlib.ExitStack() as throttles:
        borrower, *donors = cluster.hosts
        for donor in donors:
            donor.configure(shared_disk=False)
            donor.restart()
            throttles.enter_context(throttled([donor.pid], donor.directory, 50 * MIB))
        with Load([borrower], 134 * MIB, processes=1) as load:
            load.fill()
            load.pause(load.processes[0])
            start = time.monotonic()
            with ThreadPoolExecutor() as pool:
                list(pool.map(Host.reclaim, donors))
            assert time.monotonic() - start < 2
            assert [donor.status()["overdue_bytes"] for donor in donors] == [0, 0]
            throttles.close()
            load.resume()
            figures = read_back(cluster, load)
    assert (figures["wrong_pages"], figures["lost_pages"], figures["crashes"]) == (0, 0, 0)
