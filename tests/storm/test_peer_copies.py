"""Real donors copy slabs to each other, and leave stripes, while the test plays their borrower."""

import contextlib
import select
import socket

import pytest

from harness import KIB, MIB, PAGE, wait_until, wire
from harness.checks import assert_same
from harness.stripes import CHARTERED, DOUBTFUL, HOLDERS, Stripes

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


def test_no_caller_can_put_a_slab_in_its_holders_custody(start_cluster, start_stripes):
    cluster = start_cluster(hosts=4, lend="16M", slab="1M")
    stripes = start_stripes(cluster, SLAB, HOLDERS)
    assert stripes.line(0).lease(1, SLAB)
    assert stripes.line(0).ask(wire.CHARTER, 1, stripes.charter(1)).outcome == wire.READ_ONLY
    assert stripes.write(1, 0, bytes(PAGE), hosts=[0])
    assert cluster[0].status()["unsaved_bytes"] == 0
    stripes.order(3, 1, source=0)
    assert stripes.await_order(3).outcome == wire.READ_ONLY
    assert cluster[3].lent_bytes() == 0


def test_a_donor_calls_no_address_but_its_peers(start_cluster, start_stripes):
    cluster = start_cluster(hosts=3, lend="16M", slab="1M")
    stripes = start_stripes(cluster, SLAB)
    with socket.create_server(("127.0.0.1", 0)) as stranger:
        stripes.addresses[0] = stranger.getsockname()
        stripes.order(2, 1, source=0)
        assert stripes.await_order(2).outcome == wire.NO_SUCH_SLAB
        assert select.select([stranger], [], [], 0)[0] == []


def test_a_volume_repairs_among_donors_that_know_no_peers(start_cluster, start_device):
    borrower, *donors = cluster = start_cluster(hosts=4, lend="64M", slab="1M")
    for donor in donors:
        donor.configure(peers=[])
        donor.restart()
    device = start_device(borrower, 24 * MIB)
    data = device.fill()
    cluster.fullest_donor().wipe()
    wait_until(lambda: device.status()["pages_repaired"], "the repair has begun", seconds=30)
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole", seconds=30)
    assert not any(host.status()["copies_made"] for host in cluster.serving())
    cluster.fullest_donor().wipe()
    assert_same(device.read(), data)
