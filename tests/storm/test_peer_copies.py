"""Real donors copy slabs to each other, and leave stripes, while the test plays their borrower."""

import contextlib
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import KIB, MIB, PAGE, wait_until, wire
from harness.checks import assert_same
from harness.stripes import CHARTERED, DOUBTFUL, HOLDERS, SEALED, Stripes

pytestmark = pytest.mark.sanitized

SLAB = MIB
NO_DOUBTS = bytes(32)


@pytest.fixture
def start_stripes(cleanup):
    return lambda *arguments: cleanup.enter_context(contextlib.closing(Stripes(*arguments)))


def test_a_copy_is_checked_against_its_witness_and_outlasts_a_reclaim(start_cluster, start_stripes):
    cluster = start_cluster(hosts=4, lend="16M", slab="1M")
    stripes = start_stripes(cluster, SLAB)
    data = {stripe: stripes.fill(stripe, (0, 1)) for stripe in (1, 2, 3)}
    assert stripes.write(3, SLAB - PAGE, bytes(PAGE), hosts=[1])
    cluster[1].reclaim()  # So the witness reads its disk.

    for stripe in data:
        stripes.order(3, stripe, source=0, witness=1)
    replies = {reply.slab: (reply.outcome, reply.body) for reply in map(stripes.await_order, [3] * 3)}
    last_piece = bytes(30) + b"\xff\xff"
    assert replies == {1: (wire.DONE, NO_DOUBTS), 2: (wire.DONE, NO_DOUBTS), 3: (wire.DONE, last_piece)}
    assert [traits[3] for traits in stripes.find().values()] == [CHARTERED, CHARTERED, CHARTERED | DOUBTFUL]
    assert cluster[0].status()["copied_out_bytes"] == 3 * SLAB + 64 * KIB  # The piece that differs comes twice.

    cluster[0].kill()
    cluster[3].reclaim()
    for stripe in data:
        assert_same(stripes.read(3, stripe), data[stripe])


@pytest.mark.parametrize("victim", [0, 2], ids=["source", "heir"])
def test_a_copy_that_a_kill_breaks_off_leaves_nothing(start_cluster, start_stripes, victim):
    cluster = start_cluster(hosts=3, lend="64M", slab="16M", repair_rate="1M")
    stripes = start_stripes(cluster, 16 * MIB)
    stripes.fill(1, [0])
    stripes.order(2, 1, source=0)
    wait_until(lambda: cluster[2].status()["copied_in_bytes"] > 0, "the copy is under way")

    cluster[victim].kill()
    if victim == 0:
        assert stripes.await_order(2).outcome == wire.NO_SUCH_SLAB
    cluster[victim].start()
    wait_until(lambda: cluster[0].lent_bytes() > 0, "the source has its slab")
    assert stripes.find() == {1: {0: CHARTERED}}
    assert cluster[2].lent_bytes() == 0


def test_all_holders_leave_under_writes_and_no_acknowledged_page_is_lost(start_cluster, start_stripes):
    """They have no disks, and the borrower takes no part. Then every agent is killed."""
    cluster = start_cluster(hosts=9, lend="32M", slab="1M", park_limit=0, lease_seconds=120)
    stripes = start_stripes(cluster, SLAB, HOLDERS)
    free_rows = {stripe: list(range(0, SLAB, PAGE)) for stripe in range(1, 25)}
    acknowledged = {stripe: {} for stripe in free_rows}

    def write_one(stripe):
        offset, page = free_rows[stripe].pop(), os.urandom(PAGE)
        if stripes.write(stripe, offset, page):
            acknowledged[stripe][offset] = page

    for stripe in free_rows:
        stripes.lease(stripe)
        write_one(stripe)
    assert all(acknowledged.values())
    with ThreadPoolExecutor() as pool:
        reclaims = [pool.submit(host.command, "reclaim", "1T", check=False) for host in cluster.hosts[:3]]
        while not all(reclaim.done() for reclaim in reclaims) and all(free_rows.values()):
            write_one(random.choice(list(free_rows)))
    wait_until(lambda: sum(host.lent_bytes() for host in cluster.hosts[:3]) == 0, "all three have left")
    assert sum(host.status()["slabs_left"] for host in cluster.hosts[:3]) == 3 * len(free_rows)
    wait_until(lambda: all(len(holders) >= 2 for holders in stripes.find().values()), "the heirs are whole")

    for host in cluster.hosts:
        host.kill()
    for host in cluster.hosts:
        host.start()
    found = stripes.find()
    for stripe, pages in acknowledged.items():
        assert len(found[stripe]) >= 2
        for host, traits in found[stripe].items():
            assert traits & SEALED
            copy = stripes.read(host, stripe)
            assert {offset: copy[offset:offset + PAGE] for offset in pages} == pages


@pytest.mark.long
def test_one_heir_takes_a_thousand_slabs_from_a_reclaim(start_cluster, start_stripes):
    """It checks a signature for each, and gives way to other work meanwhile."""
    cluster = start_cluster(hosts=4, lend="128M", slab="64K", park_limit=0, lease_seconds=300)
    stripes, count, page = start_stripes(cluster, 64 * KIB, HOLDERS), 1250, os.urandom(PAGE)
    for stripe in range(1, count + 1):
        stripes.lease(stripe)
        assert stripes.write(stripe, 0, page)

    cluster[0].command("reclaim", "1T", check=False)
    wait_until(lambda: cluster[3].status()["copies_made"] == count, "the heir has them all", seconds=60)
    wait_until(lambda: cluster[0].lent_bytes() == 0, "the leaver has dropped them all")
    assert {stripe: list(holders) for stripe, holders in stripes.find().items()} == {
        stripe: [1, 2, 3] for stripe in range(1, count + 1)}
