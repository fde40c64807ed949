"""A donor leaves a tag out only of a reply, and only for a borrower that asks for that."""

import os
import socket

import pytest

from harness import MIB, PAGE, wire

UNTAGGED = 2048
SLAB = 1
FIRST_PAGE = wire.EXTENT.pack(0, PAGE)


class Borrower(wire.Caller):
    uses_tags = True

    def _tag(self, direction, payload):
        return super()._tag(direction, payload) if self.uses_tags else b""

    def read(self, flags):
        """The page, and the size of the body that came with it, in which only a right tag may be."""
        self.uses_tags = not flags & UNTAGGED
        self.send(wire.READ, SLAB, FIRST_PAGE, flags=flags)
        header = self.socket.recv(wire.HEADER.size, socket.MSG_PEEK)
        reply = self.receive()
        assert reply.body == b""
        return reply.payload, wire.HEADER.unpack(header)[-2]


@pytest.fixture
def borrower(cluster, secret):
    caller = Borrower(cluster[1], secret, "127.0.0.2")
    with caller.socket:
        assert caller.lease(SLAB, MIB)
        yield caller


def test_a_read_has_a_tag_unless_it_asks_for_none(borrower):
    page = os.urandom(PAGE)
    assert borrower.ask(wire.WRITE, SLAB, FIRST_PAGE, page).outcome == wire.DONE
    assert [borrower.read(flags) for flags in (0, UNTAGGED, 0)] == [(page, 16), (page, 0), (page, 16)]


def test_a_write_cannot_do_without_one(borrower):
    borrower.uses_tags = False
    with pytest.raises(ConnectionError):
        borrower.send(wire.WRITE, SLAB, FIRST_PAGE, bytes(PAGE), flags=UNTAGGED)
        borrower.receive()
