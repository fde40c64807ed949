"""Hosts in FIPS mode lend and borrow, among themselves and with others."""

import os
import socket
import struct

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from harness import MIB, wait_until, wire
from harness.checks import assert_same

SIZE = 8 * MIB
FIPS = ["env", "LIBGCRYPT_FORCE_FIPS_MODE=1"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3, lend="64M", slab="4M")


@pytest.mark.sanitized
@pytest.mark.parametrize("strict", [(0, 1, 2), (0,), (1,)], ids=["all", "borrower", "one_donor"])
def test_donors_are_used_in_fips_mode(cluster, start_device, strict):
    for i in strict:
        cluster[i].restart(FIPS)
    device = start_device(cluster[0], SIZE, wrapper=FIPS if 0 in strict else ())
    data = device.fill()
    assert all(host.lent_bytes() > 0 for host in cluster[1:])
    assert_same(device.read(), data)
    device.kill()
    wait_until(lambda: cluster.lent_bytes() == 0, "the slabs are free", seconds=10)


def test_donors_that_change_their_mode_lose_no_page(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    for host in cluster[1:]:
        host.kill()
    for host in cluster[1:]:
        host.restart(FIPS, keep_slabs=True)
    wait_until(lambda: device.log.read_text().count("FIPS mode") >= 2, "it has called both")
    assert device.status()["lost_bytes"] == 0
    cluster[1].restart(keep_slabs=True)
    assert_same(device.read(), data)


class ApprovedCaller(wire.Line):
    """As docs/wire-format.md says. `token` is a public half that it claims without the key."""

    def __init__(self, host, secret, token=None):
        super().__init__(socket.create_connection(wire.address_of(host.status()["listen"]), 30))
        first = self.take(60)
        self.socket.sendall(bytes(16) + wire.CLAIM.pack(b"", 0, 0, b"approved suite") + bytes(32))
        challenge, nonce = self.take(60), os.urandom(16)
        bound = wire.derive(first, "second challenge", challenge[12:28])[:16]
        challenge = challenge[:12] + bound + challenge[28:]
        key = ec.generate_private_key(ec.SECP256R1())
        donor = ec.EllipticCurvePublicKey.from_encoded_point(key.curve, b"\2" + challenge[28:])
        self.token = token or key.public_key().public_numbers().x.to_bytes(32, "big")
        root = wire.derive(secret, "connection", challenge, nonce)
        session = wire.derive(root, "session", key.exchange(ec.ECDH(), donor))
        claim = wire.CLAIM.pack(self.token, 1, wire.OWNER, b"caller")
        proofs = b"".join(wire.derive(each, "proof", claim)[:16] for each in (root, session))
        self.socket.sendall(nonce + claim + proofs)
        self.secure(session, "borrower", "donor")
        assert self.receive().kind == wire.WELCOME
        self.spoils_tags = False

    def _tag(self, direction, payload):
        if not payload:
            return b""
        nonce = struct.pack("<Q8x", self._payloads[direction])
        self._payloads[direction] += 1
        key = wire.derive(self._keys[direction], "payload")
        return wire.hmac.digest(key, nonce + payload[self.spoils_tags:], "sha256")[:16]


def test_the_approved_suite_proves_tokens_and_checks_payloads(cluster):
    garbled = 6
    secret = (cluster.directory / "secret").read_bytes().strip()
    cluster[1].restart(FIPS)
    caller = ApprovedCaller(cluster[1], secret)
    for token in caller.token, bytes(31) + b"\1":  # Another's, and one that is not on the curve.
        with pytest.raises(ConnectionError):
            ApprovedCaller(cluster[1], secret, token)
    caller.send(wire.LEASE, 1, struct.pack("<QQ", 4 * MIB, 2**64 - 1))
    assert caller.receive().outcome == wire.DONE
    for caller.spoils_tags, outcome in (False, wire.DONE), (True, garbled):
        caller.send(wire.WRITE, 1, wire.EXTENT.pack(0, 4096), os.urandom(4096))
        assert caller.receive().outcome == outcome
