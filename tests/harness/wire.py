"""Both ends of the wire protocol, written from docs/wire-format.md alone, for playing the enemy."""

import contextlib
import hmac
import os
import socket
import struct
import threading
from collections import namedtuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers import Cipher, modes
from cryptography.hazmat.primitives.ciphers.algorithms import AES
from cryptography.hazmat.primitives.cmac import CMAC
from cryptography.hazmat.primitives.poly1305 import Poly1305
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

PING, LEASE, RELEASE, KEEP, WRITE, READ, FAREWELL, UNPARK, LIST_VOLUMES, RELAY_RELEASE = range(1, 11)
CHARTER, FETCH, MARK, BEGIN_COPY, PULL = range(11, 16)
WELCOME, NOTICE, REPLY = range(64, 67)
DONE, NO_ROOM, OUTDATED, NO_SUCH_SLAB, READ_ONLY = range(5)
OWNER, WITNESS, PEER = 1, 3, 4
ATTESTED = 128
LISTING, FORGET, UNPARKING = 256, 512, 1024  # Flags of version 5.
LENT, LEAVING, RECALLED, PARKED = range(4)

HEADER = struct.Struct("<BBHIIII")
CLAIM = struct.Struct("<32sII128s")
EXTENT = struct.Struct("<II")

Frame = namedtuple("Frame", "kind outcome flags request slab body payload")


def address_of(text):
    ip, port = text.split(":")
    return ip, int(port)


def derive(key, label, *parts):
    return hmac.digest(key, label.encode() + b"\0" + b"".join(parts), "sha256")


def public_half(key):
    return key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


def volume_key(credential):
    return Ed25519PrivateKey.from_private_bytes(derive(credential, "signing key"))


def signed_release(key):
    return public_half(key) + key.sign(b"release volume\0")


def session_secret(root, key, other):
    return derive(root, "session", key.exchange(X25519PublicKey.from_public_bytes(other)))


class Line:
    """Signed frames over a socket. The end of the stream raises ConnectionError."""

    def __init__(self, connection):
        self.socket = connection
        self._keys = {}
        self._positions = {"sent": 0, "received": 0}
        self._payloads = {"sent": 0, "received": 0}

    def secure(self, root, own_role, other_role):
        self._keys = {"sent": derive(root, own_role), "received": derive(root, other_role)}

    def _sign(self, direction, data):
        mac = CMAC(AES(self._keys[direction]))
        mac.update(struct.pack("<Q", self._positions[direction]) + data)
        self._positions[direction] += 1
        return mac.finalize()

    def _tag(self, direction, payload):
        if not payload:
            return b""
        nonce = struct.pack("<Q8x", self._payloads[direction])
        self._payloads[direction] += 1
        key = derive(self._keys[direction], "payload")
        pad = Cipher(AES(key[:16]), modes.ECB()).encryptor().update(nonce)
        return Poly1305.generate_tag(key[16:] + pad, payload)

    def take(self, size):
        data = b""
        while len(data) < size:
            if not (more := self.socket.recv(size - len(data))):
                raise ConnectionError("the other end hung up")
            data += more
        return data

    def send(self, *request, **more):
        self.socket.sendall(self.frame(*request, **more))

    def frame(self, kind, slab=0, body=b"", payload=b"", request=0, flags=0):
        """The next one to send."""
        body += self._tag("sent", payload)
        header = HEADER.pack(kind, DONE, flags, request, slab, len(body), len(payload))
        return header + self._sign("sent", header + body) + body + payload

    def receive(self):
        header, signature = self.take(HEADER.size), self.take(16)
        kind, outcome, flags, request, slab, body_size, payload_size = HEADER.unpack(header)
        body = self.take(body_size)
        assert signature == self._sign("received", header + body)
        payload = self.take(payload_size)
        return Frame(kind, outcome, flags, request, slab,
                     body.removesuffix(self._tag("received", payload)), payload)


class Caller(Line):
    """A borrower's end, admitted by a host's donor. `source` is the address that it calls from.
    `token` is one that it has seen in a Hello, and claims as its own. With another's `key` it speaks
    of the same volume."""

    def __init__(self, host, secret, source, token=None, key=None, role=OWNER, version=6,
                 names=b"\x1b[2Jenemy"):
        super().__init__(socket.create_connection(address_of(host.status()["listen"]), timeout=30,
                                                  source_address=(source, 0)))
        challenge, nonce = self.take(60), os.urandom(16)
        assert challenge[:12] == b"spillway\5\0\0\0" and challenge[22:28] == b"upto\7\0"
        root = derive(secret, "connection", challenge, nonce)
        self.key = key = key or X25519PrivateKey.generate()
        session = session_secret(root, key, challenge[28:])
        role_and_version = role if version == 5 else role | version << 16
        claim = CLAIM.pack(token or public_half(key), 2**31, role_and_version, names)
        proofs = b"".join(derive(each, "proof", claim)[:16] for each in (root, session))
        self.socket.sendall(nonce + claim + proofs)
        self.secure(session, "borrower", "donor")
        self.welcome = self.receive()
        self.donor_key, proof_end = challenge[28:], 256 if version == 5 else 352
        self.host_proof = self.welcome.body[256:proof_end]
        self.reports = list(struct.iter_unpack("<IHH", self.welcome.body[proof_end:]))
        self.slabs = [(slab, standing) for slab, standing, _ in self.reports]

    def ask(self, *request, **more):
        """The reply. Notices are ignored."""
        self.send(*request, **more)
        while (frame := self.receive()).kind != REPLY:
            pass
        return frame

    def lease(self, slab, size):
        return self.ask(LEASE, slab, struct.pack("<QQ", size, 2**64 - 1)).outcome == DONE


class Callee(Line):
    """A donor's end, which has admitted a borrower and told it that it has these slabs here. It
    speaks only version 5, unless it is given a host's proof."""

    def __init__(self, connection, secret, greeting, slabs=(), name=b"enemy", rack=b"its own rack",
                 host_proof=b"", key=None):
        super().__init__(connection)
        key = key or X25519PrivateKey.generate()
        versions = b"upto\7\0" if host_proof else b""
        challenge = greeting + os.urandom(16 - len(versions)) + versions + public_half(key)
        self.socket.sendall(challenge)
        nonce, claim, _ = self.take(16), self.take(CLAIM.size), self.take(32)
        root = derive(secret, "connection", challenge, nonce)
        self.token, self.epoch, self.role_and_version, _ = CLAIM.unpack(claim)
        self.secure(session_secret(root, key, self.token), "donor", "borrower")
        self.send(WELCOME, body=struct.pack("<128s128s", name, rack) + host_proof
                  + b"".join(struct.pack("<II", slab, 0) for slab in slabs))


class FakeDonor:
    """Kills a host's agent and takes its calls. Each goes to `serve`, on a thread of its own."""

    def __init__(self, host, serve):
        address = address_of(host.status()["listen"])
        host.kill()
        self._listener = socket.create_server(address)
        self._connections = []
        threading.Thread(target=self._accept, args=[serve], daemon=True).start()

    def close(self):
        for connection in self._listener, *self._connections:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self, serve):
        def take_call(connection):
            with connection, contextlib.suppress(OSError):
                serve(connection)

        with contextlib.suppress(OSError):
            while connection := self._listener.accept()[0]:
                self._connections.append(connection)
                threading.Thread(target=take_call, args=[connection], daemon=True).start()
