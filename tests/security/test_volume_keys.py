"""Anybody may relay a release, and only the volume's key can sign one."""

import json
import lzma
import os
import struct
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from harness import MIB, PAGE, wait_until, wire
from harness.reboot import await_record, held_bytes

pytestmark = pytest.mark.idle

# A donor's file of slabs, as the last release of protocol 5 wrote it. Never change it. Slab 9 of the
# token below has PAGE_OF_SAMPLE as its second page, and the label's names fill the room of a key.
SAMPLE = Path(__file__).parent / "samples" / "spwslab1-of-protocol-5.xz"
TOKEN_OF_SAMPLE = X25519PrivateKey.from_private_bytes(bytes(range(32)))
PAGE_OF_SAMPLE = b"page" * 1024


@pytest.fixture
def call(cleanup, secret):
    def make(donor, **options):
        caller = wire.Caller(donor, secret, "127.254.0.1", **options)
        cleanup.callback(caller.socket.close)
        return caller

    return make


@pytest.fixture
def relay(call):
    """Gives the bytes that the donor says it has freed."""

    def send(donor, release):
        caller = call(donor, role=wire.WITNESS)
        while (reply := caller.ask(wire.RELAY_RELEASE, 0, release)).outcome == wire.NO_ROOM:
            pass
        return sum(size for _, size, _ in struct.iter_unpack("<3Q", reply.body))

    return send


def names_with(key):
    return struct.pack("<88s32sQ", b"volume\0borrower", wire.public_half(key), 7)


def key_of_the_volume_on(host):
    return wire.volume_key(bytes(json.loads(await_record(host).read_text())["credential"]))


def restart_with_slabs(donor):
    donor.restart(keep_slabs=True)
    wait_until(lambda: donor.status()["volumes"], "the disk has been read")


@pytest.mark.sanitized
def test_a_third_host_frees_a_dead_hosts_slabs_with_their_release(cluster, start_device, relay):
    device = start_device(cluster[0], 4 * MIB)
    device.fill()
    release = wire.signed_release(key_of_the_volume_on(cluster[0]))
    cluster[0].kill()
    device.kill()
    restart_with_slabs(cluster[2])  # It has only its disk to know the key by.
    for donor in cluster[1:]:
        assert relay(donor, release) >= 4 * MIB
        assert relay(donor, release) == 0
    assert held_bytes(cluster) == 0


@pytest.mark.sanitized
def test_nothing_else_passes_for_a_release(cluster, victim, call, relay):
    key, other = key_of_the_volume_on(cluster[0]), wire.volume_key(os.urandom(32))
    public = wire.public_half(key)
    for donor in cluster[1:]:
        for signature in (other.sign(b"release volume\0"), key.sign(b"another statement\0"),
                          bytes(64), b"\xff" * 64, os.urandom(64)):
            with pytest.raises(ConnectionError):
                relay(donor, public + signature)

        # Zero stands for no key, and is a point for which anybody can sign.
        assert call(donor).lease(1, MIB)
        with pytest.raises(ConnectionError):
            relay(donor, bytes(32) + b"\1" + bytes(63))

        # To name a key, it takes the token of the slabs that it is to release.
        assert call(donor, names=names_with(other)).lease(1, MIB)
        assert relay(donor, wire.signed_release(other)) == MIB


def test_a_file_of_slabs_from_before_keys_opens_whole_and_takes_its_owners_key(cluster, call, relay):
    donor, key = cluster[1], wire.volume_key(os.urandom(32))
    donor.kill()
    [folder] = donor.directory.glob("disk/slabs-*")
    (folder / f"{MIB}.0").write_bytes(lzma.decompress(SAMPLE.read_bytes()))
    restart_with_slabs(donor)
    assert [borrowing["host"] for borrowing in donor.status()["lent_to"]] == ["borrower"]
    assert relay(donor, b"v" * 22 + b"\0borrower\0" + bytes(64)) == 0  # What lies where a key would.
    assert relay(donor, wire.signed_release(key)) == 0

    owner = call(donor, key=TOKEN_OF_SAMPLE, names=names_with(key))
    assert owner.ask(wire.READ, 9, wire.EXTENT.pack(0, 2 * PAGE)).payload == bytes(PAGE) + PAGE_OF_SAMPLE
    assert relay(donor, wire.signed_release(key)) == MIB


def test_a_label_with_a_key_is_of_the_size_that_protocol_5_keeps(cluster, victim):
    """An agent erases a slab whose label is of another, so going back to it would lose them all."""
    def label_size(file):
        return struct.unpack_from("<I", file, 36)[0]

    files = [file.read_bytes() for file in cluster[1].directory.glob(f"disk/slabs-*/{MIB}.*")]
    in_use = [file for file in files if file[8:16] == b"spwslab1"]
    assert {label_size(file) for file in in_use} == {label_size(lzma.decompress(SAMPLE.read_bytes()))}
    assert all(wire.public_half(key_of_the_volume_on(cluster[0])) in file[:PAGE] for file in in_use)
