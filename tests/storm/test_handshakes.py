"""Thousands of borrowers call a donor at once."""

import json
import os
import resource
import socket

import pytest

from harness import MIB, wire

CALLERS = 4000


@pytest.mark.alone  # All must call within the 10 s that a donor gives the first.
def test_a_reclaim_does_not_wait_for_their_key_exchanges(cleanup, start_cluster, start_device):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    cleanup.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
    cluster = start_cluster(hosts=3, slab="4M")
    start_device(cluster[0], 16 * MIB).fill()
    secret = (cluster.directory / "secret").read_bytes().strip()
    donor = cluster[1]
    address = wire.address_of(donor.status()["listen"])
    hellos = []
    for _ in range(min(CALLERS, limits[1] // 5)):
        line = wire.Line(cleanup.enter_context(socket.create_connection(address, 30)))
        nonce, claim = os.urandom(16), wire.CLAIM.pack(os.urandom(32), 1, wire.OWNER, b"")
        root = wire.derive(secret, "connection", line.take(60), nonce)
        hellos.append((line, nonce + claim + wire.derive(root, "proof", claim)[:16] + bytes(16)))
    donor.pause()
    cleanup.callback(donor.resume)
    for line, hello in hellos:
        line.socket.sendall(hello)
    requests = [cleanup.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(2)]
    for call, request in zip(requests, [{"type": "reclaim", "bytes": 1 << 40}, {"type": "status"}]):
        call.settimeout(30)
        call.connect(str(donor.socket))
        call.sendall(json.dumps(request).encode() + b"\n")
    donor.resume()
    reclaimed, status = (json.loads(call.makefile().readline()) for call in requests)
    assert reclaimed["freed_bytes"] > 0
    # Each of those calls is rejected after its exchange, so this tells what came first.
    assert status["offer_bytes"] == 0 and status["rejected_connections"] < len(hellos) / 2
