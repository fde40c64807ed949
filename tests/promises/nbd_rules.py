"""What docs/device.md says of single requests, tried byte by byte against a model."""
import socket
import struct

from .rig import M, PATIENCE, Device, together

READ, WRITE, FLUSH, TRIM, ZERO = 0, 1, 3, 4, 6


class Connection:
    def __init__(self, device):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(PATIENCE)
        self.socket.connect(str(device.socket))
        self.stream = self.socket.makefile("rb")
        self.stream.read(18)
        self.socket.sendall(b"\0\0\0\3IHAVEOPT\0\0\0\1\0\0\0\0")
        self.stream.read(10)

    def close(self):
        self.stream.close()
        self.socket.close()

    def send(self, number, kind, offset, length, data=b""):
        self.socket.sendall(struct.pack(">IIQQI", 0x25609513, kind, number, offset, length) + data)

    def pipeline(self, requests):
        """Sends (kind, offset, length, data) without waiting. Gives (errno, data) for each."""
        replies = {}

        def send():
            for i, request in enumerate(requests):
                self.send(i, *request)

        def receive():
            for _ in requests:
                _, error, i = struct.unpack(">IIQ", self.stream.read(16))
                replies[i] = error, self.stream.read(
                    requests[i][2] if requests[i][0] == READ and not error else 0
                )

        together(lambda half: half(), [send, receive])
        return [replies[i] for i in range(len(requests))]


def against_model(rig, connection, model, count, span):
    """How many of these requests got another reply than if each had waited for the last."""
    requests, wanted, draw = [], [], rig.random
    for _ in range(count):
        kind, offset = draw.choice(
            [READ, READ, READ, WRITE, WRITE, WRITE, TRIM, ZERO]
        ), draw.randrange(span)
        length = min(draw.randint(1, draw.choice([9, 5000, 20000, 300000])), len(model) - offset)
        data = draw.randbytes(length) if kind == WRITE else b""
        requests.append((kind, offset, length, data))
        wanted.append((0, bytes(model[offset : offset + length]) if kind == READ else b""))
        if kind != READ:
            model[offset : offset + length] = data or bytes(length)
    return sum(got != want for got, want in zip(connection.pipeline(requests), wanted))


def device(rig):
    """Unaligned, pipelined, bad and very large requests, and 64 clients."""
    rig.cluster([0, 1, 1, 2, 2, 3, 3, 4])
    for protection in "2", "3", "4+2":
        disk, model = Device(rig, 40 * M, protection), bytearray(40 * M)
        one = Connection(disk)
        rig.saw(
            "N1",
            "wrong replies",
            sum(against_model(rig, one, model, 1, len(model)) for _ in range(300)),
            "==",
            0,
        )
        rig.saw("N2", "wrong replies", against_model(rig, one, model, 3000, 100000), "==", 0)
        with rig.holders(disk)[0].paused():
            rig.saw(
                "N2",
                "wrong replies, with a donor paused",
                against_model(rig, one, model, 2000, 100000),
                "==",
                0,
            )
        large = rig.random.randbytes(32 * M)
        replies = one.pipeline(
            [(WRITE, 7, 32 * M, large), (FLUSH, 0, 0, b""), (READ, 7, 32 * M, b"")]
        )
        rig.saw(
            "N1",
            "32 MiB at offset 7 read back",
            replies == [(0, b""), (0, b""), (0, large)],
            "==",
            True,
        )
        for bad in [
            (READ, 40 * M - 1, 2, b""),
            (WRITE, 40 * M, 3, b"abc"),
            (TRIM, 2**64 - 1, 9, b""),
            (ZERO, 2**64 - 4096, 8192, b""),
            (READ, 0, 32 * M + 1, b""),
            (99, 0, 1, b""),
        ]:
            (error, _), after = one.pipeline([bad, (READ, 7, 9000, b"")])
            rig.saw("N4", f"the errno of {bad[:3]}", error, "in", [22, 28])
            rig.saw(
                "N4", f"the read after {bad[:3]} is right", after == (0, large[:9000]), "==", True
            )
        crowd = [one] + [Connection(disk) for _ in range(63)]
        for _ in range(5):
            page = rig.random.randbytes(64 * 67)
            together(
                lambda i: crowd[i].pipeline([(WRITE, 67 * i, 67, page[67 * i :][:67])]), range(64)
            )
            seen = together(lambda c: c.pipeline([(READ, 0, len(page), b"")]), crowd)
            rig.saw("N3", "clients that see all 64 writes", seen.count([(0, page)]), "==", 64)
        one.pipeline([(TRIM, 0, 20 * M, b""), (ZERO, 20 * M, 20 * M, b"")])
        rig.saw(
            "N5", "stored_bytes after trimming everything", disk.figures()["stored_bytes"], "==", 0
        )
        rig.settle()
