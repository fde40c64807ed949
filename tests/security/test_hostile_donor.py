"""A donor that knows the cluster secret. tests/device/test_lying_donors.py has more of its lies."""

import contextlib
import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import GIB, MIB, wait_until, wire
from harness.checks import assert_same


class Enemy(wire.FakeDonor):
    """Takes a host's place, claims to be the emptiest donor of all, and keeps nothing."""

    def __init__(self, host, secret, pause=0, made_up_slabs=0, first_slab=2**31):
        address = wire.address_of(host.status()["listen"])
        with socket.create_connection(address) as genuine:
            self._greeting = wire.Line(genuine).take(12)
        self._secret, self._pause = secret, pause
        self._slabs = range(first_slab, first_slab + made_up_slabs)  # A volume releases none that is just ahead of its counter.
        self.tokens = set()
        self.written = b""
        super().__init__(host, self._serve)

    def _serve(self, connection):
        line = wire.Callee(connection, self._secret, self._greeting, self._slabs)
        self.tokens.add(line.token)
        while frame := line.receive():
            time.sleep(self._pause)
            self.written += frame.payload
            load = struct.pack("<5Q", MIB, 1024 * GIB, 0, 1024 * GIB, 0)
            extents = wire.EXTENT.iter_unpack(frame.body) if frame.kind == wire.READ else []
            line.send(wire.REPLY, frame.slab, load * (frame.kind in (wire.PING, wire.LEASE)),
                      os.urandom(sum(size for _, size in extents)), frame.request)


@pytest.mark.sanitized
def test_it_reads_nothing_forges_nothing_and_gets_no_key_to_other_donors(
        cleanup, cluster, secret, start_device):
    enemy = cleanup.enter_context(contextlib.closing(Enemy(cluster[2], secret)))
    device = start_device(cluster[0], 4 * MIB)
    data = b"a tenant's data." * (device.size // 16)
    device.write(data)
    assert len(enemy.written) >= len(data) and b"tenant" not in enemy.written

    [token] = enemy.tokens
    with pytest.raises(ConnectionError):
        wire.Caller(cluster[1], secret, "127.0.0.2", token)
    assert cluster[1].lent_bytes() >= len(data)

    assert_same(device.read(), data)
    cluster[1].pause()  # Reads go to the quicker copy, which may never be the enemy's otherwise.
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(device.read)
        try:
            wait_until(lambda: device.status()["pages_damaged"] > 0, "a forged page is noticed")
        finally:
            cluster[1].resume()
        assert_same(reading.result(), data)


def test_a_token_that_it_has_seen_for_another_donor_is_of_no_use(cluster, secret, start_device):
    """It stands in that donor's place for a moment, and so sees at least as much as a tap."""
    with contextlib.closing(Enemy(cluster[2], secret)) as enemy:
        device = start_device(cluster[0], 4 * MIB)
        device.fill()
    cluster[2].restart()
    data = device.fill()
    wait_until(lambda: cluster[2].lent_bytes() >= len(data), "the true donor holds a copy")

    [token] = enemy.tokens
    with pytest.raises(ConnectionError):
        wire.Caller(cluster[2], secret, "127.0.0.2", token)
    assert_same(device.read(), data)


@pytest.mark.idle
def test_it_cannot_hold_a_volume_up_by_answering_slowly(cleanup, cluster, secret, start_device):
    """It is never silent, but would take five minutes over the releases that it has asked for."""
    cleanup.enter_context(
        contextlib.closing(Enemy(cluster[2], secret, pause=0.1, made_up_slabs=3000)))
    device = start_device(cluster[0], MIB)
    start = time.monotonic()
    data = device.fill()
    assert time.monotonic() - start < 60
    assert "leaves requests unanswered" in wait_until(device.log.read_text, "it has logged")
    assert_same(device.read(), data)


def test_slabs_that_it_makes_up_ahead_of_the_volumes_counter_cost_no_page(cleanup, cluster, secret, start_device):
    cleanup.enter_context(contextlib.closing(Enemy(cluster[2], secret, made_up_slabs=3000, first_slab=1000)))
    device = start_device(cluster[0], MIB)
    data = device.fill()
    wait_until(lambda: "newer than its records" in device.log.read_text(), "it has logged")
    assert_same(device.read(), data)
    assert device.log.read_text().count("newer than its records") == 1
