"""Hosts of this version share one pool with those of version 5, which the tests play themselves."""

import collections
import contextlib
import os
import struct
import threading

import pytest

from harness import MIB, PAGE, wait_until, wire
from harness.checks import assert_same

pytestmark = pytest.mark.idle

LOAD = struct.Struct("<5Q")
REPORT = struct.Struct("<II")
VOLUME_REPORT = struct.Struct("<3Q")


class OlderDonor(wire.FakeDonor):
    """Takes a host's place, and serves one volume as a donor of version 5 does."""

    def __init__(self, host, secret):
        self._secret, self._name = secret, host.name.encode()
        self._lock = threading.Lock()
        self._owner = None
        self.slabs = {}
        self.parked = set()
        self.unparked = 0
        self.served = collections.Counter()
        self.not_understood = []
        super().__init__(host, self._serve)

    def park(self):
        with self._lock:
            self.parked = set(self.slabs)
            for slab in self.parked:
                self._owner.send(wire.NOTICE, body=REPORT.pack(slab, wire.PARKED))

    def _serve(self, connection):
        line = wire.Callee(connection, self._secret, b"spillway\5\0\0\0", list(self.slabs),
                           self._name, self._name)
        if line.role_and_version == wire.OWNER:
            self._owner = line
        elif line.role_and_version > wire.WITNESS:
            self.not_understood.append(f"role {line.role_and_version}")
        while frame := line.receive():
            with self._lock:
                self.served[frame.kind] += 1
                line.send(wire.REPLY, frame.slab, *self._answer(line, frame), frame.request)

    def _answer(self, line, frame):
        """The reply's body and payload."""
        load = LOAD.pack(MIB, 32 * MIB, len(self.slabs) * MIB, (32 - len(self.slabs)) * MIB, 0)
        if frame.kind == wire.READ:
            return b"", b"".join(self.slabs[frame.slab][offset:offset + size]
                                 for offset, size in wire.EXTENT.iter_unpack(frame.body))
        if frame.kind == wire.WRITE:
            rest = frame.payload
            for offset, size in wire.EXTENT.iter_unpack(frame.body):
                self.slabs[frame.slab][offset:offset + size], rest = rest[:size], rest[size:]
        elif frame.kind == wire.LEASE:
            self.slabs[frame.slab] = bytearray(MIB)
        elif frame.kind == wire.RELEASE:
            self.slabs.pop(frame.slab, None)
            self.parked.discard(frame.slab)
        elif frame.kind == wire.FAREWELL:
            self.slabs.clear()
        elif frame.kind == wire.KEEP and frame.flags & wire.UNPARKING:
            if frame.slab in self.parked:
                self.parked.remove(frame.slab)
                self.unparked += 1
                line.send(wire.NOTICE, body=REPORT.pack(frame.slab, wire.LENT))
            return load, b""
        elif frame.kind not in (wire.PING, wire.KEEP):
            self.not_understood.append(f"kind {frame.kind}")
        return load * (frame.kind in (wire.PING, wire.LEASE)), b""


def test_a_volume_uses_an_older_donor_beside_a_newer_one(cleanup, cluster, secret, start_device):
    older = cleanup.enter_context(contextlib.closing(OlderDonor(cluster[2], secret)))
    device = start_device(cluster[0], 4 * MIB)
    data = device.fill()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "every copy is on a donor")
    assert len(older.slabs) >= 4 and cluster[1].lent_bytes() >= 4 * MIB

    older.park()
    wait_until(lambda: not older.parked, "no slab is parked", seconds=30)
    assert older.unparked > 0
    cluster[1].kill()
    assert_same(device.read(), data)
    assert older.served[wire.READ] > 0

    device.kill()
    wait_until(lambda: not older.slabs, "the agent has released the slabs", seconds=30)
    assert older.not_understood == []


@pytest.mark.parametrize("version, unpark, listing", [
    (5, (wire.KEEP, wire.UNPARKING), (wire.FAREWELL, wire.LISTING)),
    (6, (wire.UNPARK, 0), (wire.LIST_VOLUMES, 0))], ids=["5", "6"])
def test_a_donor_serves_a_borrower_of_either_version(cleanup, cluster, secret, version, unpark, listing):
    donor, page, place = cluster[1], os.urandom(PAGE), wire.EXTENT.pack(PAGE, PAGE)
    names = struct.pack("<120sQ", b"volume\0borrower", 7)

    def call(**options):
        caller = wire.Caller(donor, secret, "127.0.0.2", version=version, names=names, **options)
        cleanup.callback(caller.socket.close)
        return caller

    def volumes_listed():
        reply = call(role=wire.WITNESS).ask(listing[0], 0, names, flags=listing[1])
        assert reply.flags == listing[1]
        return list(VOLUME_REPORT.iter_unpack(reply.body))

    owner = call()
    assert owner.lease(1, MIB) and owner.ask(wire.WRITE, 1, place, page).outcome == wire.DONE
    donor.reclaim()
    donor.lend("32M")
    assert owner.ask(wire.READ, 1, place).payload == page
    reply = owner.ask(unpark[0], 1, flags=unpark[1])
    assert (reply.outcome, len(reply.body)) == (wire.DONE, LOAD.size)
    wait_until(lambda: donor.lent_bytes() == MIB, "the slab is back in memory")
    assert volumes_listed() == [(7, MIB, 0)]

    donor.restart(keep_slabs=True)
    wait_until(lambda: donor.status()["volumes"], "the disk has been read")
    owner = call(key=owner.key)
    assert [slab for slab, _ in owner.slabs] == [1]
    assert owner.ask(wire.READ, 1, place).payload == page
    owner.ask(wire.FAREWELL)
    assert volumes_listed() == [(7, 0, 0)]


def test_a_version_that_was_not_offered_is_refused(cluster, secret):
    for version in 4, 8:
        with pytest.raises(ConnectionError):
            wire.Caller(cluster[1], secret, "127.0.0.2", version=version)
