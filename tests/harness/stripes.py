"""A volume that handles its stripes by hand, written from docs/wire-format.md alone."""

import os
import socket
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from . import wire
from .program import KIB

BORROWERS, HOLDERS = range(2)
LAST_COPY, SPARE_COPY = 0, 2
SEALED, FILLING, DOUBTFUL, CHARTERED = 1, 2, 4, 8
NOBODY = 255
PAYLOAD = 256 * KIB


class Stripes:
    """Its charters name all the cluster's hosts in order: host i has seat i mod 3, and a rack of its
    own. Stripe n has slab id n everywhere. Hosts are given by their index."""

    def __init__(self, cluster, slab_size, custody=BORROWERS):
        self._cluster, self._size, self._custody = cluster, slab_size, custody
        self.secret = (cluster.directory / "secret").read_bytes().strip()
        self._key = wire.volume_key(os.urandom(32))
        self._names = struct.pack("<88s32sQ", b"stripes\0borrower", wire.public_half(self._key), 7)
        self._tokens = [X25519PrivateKey.generate() for _ in cluster.hosts]
        self.addresses = [wire.address_of(host.status()["listen"]) for host in cluster.hosts]
        self._lines = {}

    def close(self):
        for host in list(self._lines):
            self.hang_up(host)

    def hang_up(self, host):
        self._lines.pop(host).socket.close()

    def line(self, host):
        if host not in self._lines:
            self._lines[host] = wire.Caller(self._cluster[host], self.secret, "127.0.0.1", version=7,
                                            key=self._tokens[host], names=self._names)
            self._lines[host].socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return self._lines[host]

    def charter(self, stripe):
        terms = self._names + struct.pack("<QI18xH", stripe, self._size, self._custody)
        terms += b"".join(self._entry(host, stripe) for host in range(len(self._tokens)))
        return terms + self._key.sign(b"charter\0" + terms)

    def claim(self, sender, host, stripe):
        return (wire.public_half(self._tokens[host]) + wire.public_half(self._key) + struct.pack("<Q", stripe)
                + self._entry(sender, stripe))

    def _entry(self, host, stripe):
        ip, port = self.addresses[host]
        return struct.pack("<32sI16sHBB", wire.public_half(self._tokens[host]), stripe,
                           socket.inet_pton(socket.AF_INET6, f"::ffff:{ip}"), port, host % 3, host)

    def lease(self, stripe, hosts=(0, 1, 2)):
        for host in hosts:
            assert self.line(host).lease(stripe, self._size)
            assert self.line(host).ask(wire.CHARTER, stripe, self.charter(stripe)).outcome == wire.DONE

    def write(self, stripe, offset, data, hosts=(0, 1, 2)):
        """Whether all have acknowledged it."""
        extent = wire.EXTENT.pack(offset, len(data))
        return all([self.line(host).ask(wire.WRITE, stripe, extent, data).outcome == wire.DONE
                    for host in hosts])

    def fill(self, stripe, hosts=(0, 1, 2)):
        """Leases it, and returns what it has written."""
        self.lease(stripe, hosts)
        data = os.urandom(self._size)
        for offset in range(0, self._size, PAYLOAD):
            assert self.write(stripe, offset, data[offset:offset + PAYLOAD], hosts)
        return data

    def read(self, host, stripe):
        return b"".join(self.line(host).ask(wire.READ, stripe, wire.EXTENT.pack(offset, PAYLOAD)).payload
                        for offset in range(0, self._size, PAYLOAD))

    def order(self, heir, stripe, source, witness=NOBODY, need=SPARE_COPY):
        order = bytes([source, witness, need, NOBODY, NOBODY, 0])
        self.line(heir).send(wire.FETCH, stripe, order + self.charter(stripe))

    def await_order(self, heir):
        """The reply to the next order that ends there."""
        while (frame := self.line(heir).receive()).kind != wire.REPLY:
            pass
        return frame

    def find(self):
        """For each stripe, the traits of its whole slabs by their host, as the welcomes have them."""
        self.close()
        found = {}
        for host in range(len(self._tokens)):
            for stripe, _, traits in self.line(host).reports if self._cluster[host].serving else ():
                if not traits & FILLING:
                    found.setdefault(stripe, {})[host] = traits
        return found
