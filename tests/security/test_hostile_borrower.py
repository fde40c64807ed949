"""A host that knows the cluster secret, and says what it likes to a donor."""

import subprocess
import time

import pytest

from harness import KIB, MIB, wait_until, wire
from harness.checks import assert_same, needs_root

SLAB = MIB
OFFERED_SLABS = 32
CHUNK = 256 * KIB
ENEMY = "127.0.0.2"


@pytest.fixture
def call(cleanup, cluster, secret):
    """Connects to a donor from the enemy's address, as a new volume."""

    def connect(host, source=ENEMY, **options):
        caller = wire.Caller(host, secret, source, **options)
        cleanup.callback(caller.socket.close)
        return caller

    return connect


def grab(caller):
    """Leases and writes to all that it can get, and returns how many slabs that is."""
    count = 0
    while caller.lease(count, SLAB):
        caller.ask(wire.WRITE, count, wire.EXTENT.pack(0, CHUNK), b"x" * CHUNK)
        count += 1
    return count


@pytest.mark.sanitized
def test_it_cannot_reach_the_slabs_of_others(cluster, victim, call):
    enemy = call(cluster[1])
    extent = wire.EXTENT.pack(0, CHUNK)
    for slab in range(16):
        for request in ((wire.READ, slab, extent), (wire.WRITE, slab, extent, bytes(CHUNK)),
                        (wire.RELEASE, slab)):
            assert enemy.ask(*request).outcome == wire.NO_SUCH_SLAB
    enemy.ask(wire.FAREWELL)
    cluster[2].restart()  # The victim now depends on the copy that was attacked.


def test_it_finds_nothing_left_in_a_slab_and_cannot_upset_a_terminal(cluster, call):
    donor = cluster[1]
    earlier = call(donor, "127.0.0.3")
    assert grab(earlier) == OFFERED_SLABS
    earlier.ask(wire.FAREWELL)
    enemy = call(donor)
    for slab in range(OFFERED_SLABS):
        assert enemy.lease(slab, SLAB)
        assert enemy.ask(wire.READ, slab, wire.EXTENT.pack(0, CHUNK)).payload == bytes(CHUNK)
    assert [tenant["name"] for tenant in donor.status()["tenants"]] == ["?[2Jenemy"]


@pytest.mark.idle
def test_it_may_have_an_idle_donor_but_has_to_make_way(cluster, start_device, call):
    hog = call(cluster[1])
    assert grab(hog) == OFFERED_SLABS
    device = start_device(cluster[0], SLAB)
    data = device.fill()
    assert device.status()["disk_bytes"] > 0

    def is_served():
        hog.ask(wire.PING)
        time.sleep(0.5)
        return device.status()["disk_bytes"] == 0

    wait_until(is_served, "the device's pages have left its disk", 60)
    assert grab(call(cluster[1])) == 0
    assert hog.ask(wire.READ, 0, wire.EXTENT.pack(0, CHUNK)).payload == b"x" * CHUNK
    assert_same(device.read(), data)


def test_new_names_get_it_no_further_than_its_hosts_limits(cluster, call):
    donor = cluster[1]
    donor.configure(host_limit="5M", host_connections=3)
    donor.restart()
    assert [grab(call(donor)) for _ in range(3)] == [5, 0, 0]
    with pytest.raises(ConnectionError):
        call(donor)
    assert grab(call(donor, "127.0.0.3")) == 5


@pytest.mark.idle
def test_nor_does_attesting_its_own_death(cluster, call):
    donor = cluster[1]
    donor.configure(host_limit="5M")
    donor.restart()
    first = call(donor)
    assert grab(first) == 5
    witness = call(donor, key=first.key, role=wire.WITNESS)
    witness.send(wire.FAREWELL, flags=wire.ATTESTED)
    wait_until(lambda: not donor.status()["tenants"], "its memory is freed")
    assert grab(call(donor)) == 0
    call(donor, key=first.key)
    assert donor.lent_bytes() + donor.status()["parked_bytes"] == 5 * SLAB


@needs_root
def test_it_cannot_queue_work_for_the_disk_by_leasing_and_releasing(cleanup, cluster, call, tmp_path):
    def run(*command):
        subprocess.run(command, check=True)

    donor, image = cluster[1], tmp_path / "image"
    disk = donor.directory / "disk"
    donor.kill()
    run("truncate", "--size=1G", image)
    run("mkfs.ext4", "-q", image)
    run("mount", "-o", "loop", image, disk)
    cleanup.callback(run, "umount", "--lazy", disk)
    donor.configure(park_limit="64M")
    donor.restart()
    enemy = call(donor)
    run("fsfreeze", "--freeze", disk)
    try:
        granted = 0
        for _ in range(500):
            granted += enemy.lease(0, SLAB)
            enemy.ask(wire.RELEASE, 0)
        assert 0 < granted < 100
        assert call(donor, "127.0.0.3").lease(0, SLAB)
    finally:
        run("fsfreeze", "--unfreeze", disk)
    wait_until(lambda: enemy.lease(0, SLAB), "the disk has caught up")


def test_it_cannot_fill_the_disk_by_letting_leases_expire(cluster, call):
    donor = cluster[1]
    donor.configure(lease_seconds=2, park_limit="100M")
    donor.restart()
    assert grab(call(donor)) == OFFERED_SLABS
    wait_until(lambda: donor.lent_bytes() == 0, "its slabs are parked")
    time.sleep(2)  # The donor counts once a second.
    assert grab(call(donor)) == 0
    assert grab(call(donor, "127.0.0.3")) == OFFERED_SLABS


@pytest.mark.alone
def test_it_cannot_delay_a_reclaim(cluster, victim, call):
    enemy = call(cluster[1])
    assert grab(enemy) > 0
    for _ in range(500):  # Replies that it will never read.
        enemy.send(wire.READ, 0, wire.EXTENT.pack(0, CHUNK))
    start = time.monotonic()
    cluster[1].reclaim()
    assert time.monotonic() - start < 2
    assert cluster[1].lent_bytes() == 0
