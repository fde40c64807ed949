"""A host's key lasts as long as its disk, and no other host can claim it."""

import shutil
import struct

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from harness import GIB, MIB, wait_until, wire
from harness.checks import assert_same

pytestmark = pytest.mark.idle


@pytest.fixture
def proof_of(secret):
    def ask(host):
        caller = wire.Caller(host, secret, "127.0.0.2")
        caller.socket.close()
        key, signature = caller.host_proof[:32], caller.host_proof[32:]
        if any(key):
            Ed25519PublicKey.from_public_bytes(key).verify(signature, b"donor key\0" + caller.donor_key)
        return caller.host_proof

    return ask


def test_it_outlasts_restarts_but_not_an_empty_disk_and_a_clone_has_its_own(cluster, proof_of):
    host, clone = cluster[1], cluster[2]
    first = proof_of(host)[:32]
    file = host.directory / "disk" / "host-secret"
    assert any(first) and file.stat().st_mode & 0o077 == 0
    host.restart()
    assert proof_of(host)[:32] == first

    shutil.copy(file, clone.directory / "disk")
    clone.restart()
    keys = {bytes(32), first, proof_of(clone)[:32]}
    for spoil in file.unlink, lambda: file.write_bytes(b""):  # The second is a power cut's doing.
        spoil()
        host.restart()
        keys.add(proof_of(host)[:32])
    assert len(keys) == 5


def test_a_host_that_can_keep_no_key_still_lends(cluster, proof_of, start_device):
    host = cluster[1]
    (host.directory / "disk" / "host-secret").unlink()
    (host.directory / "disk" / "host-secret").mkdir()
    host.restart()
    assert not any(proof_of(host)) and "only by its name" in host.log.read_text()
    start_device(cluster[0], MIB).fill()
    assert host.lent_bytes() > 0


def test_donors_that_start_without_their_disks_for_a_while_cost_no_page(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="1M", disk_limit=0)  # Or the repair saves some pages first.
    device = start_device(cluster[0], 4 * MIB)
    data = device.fill()
    for donor in cluster[1:]:
        donor.kill()
    for donor in cluster[1:]:
        (donor.directory / "disk").rename(donor.directory / "unmounted")
        donor.restart()
    wait_until(lambda: device.status()["lost_bytes"] == 4 * MIB, "it has heard both")
    for donor in cluster[1:]:
        donor.kill()
        shutil.rmtree(donor.directory / "disk")
        (donor.directory / "unmounted").rename(donor.directory / "disk")
        donor.restart(keep_slabs=True)
    wait_until(lambda: device.status()["lost_bytes"] == 0, "the slabs are found", seconds=30)
    assert_same(device.read(), data)


def test_a_donor_that_replays_anothers_proof_gets_no_slab(cleanup, cluster, secret, proof_of, start_device):
    stolen, kinds = proof_of(cluster[1]), set()

    def serve(connection):
        line = wire.Callee(connection, secret, b"spillway\5\0\0\0", host_proof=stolen)
        while frame := line.receive():
            kinds.add(frame.kind)
            line.send(wire.REPLY, body=struct.pack("<5Q", MIB, GIB, 0, GIB, 0), request=frame.request)

    cleanup.callback(wire.FakeDonor(cluster[2], serve).close)
    device = start_device(cluster[0], MIB)
    data = device.fill()
    wait_until(lambda: "claims a host's key" in device.log.read_text(), "it has been found out")
    assert kinds == {wire.PING}
    assert_same(device.read(), data)
