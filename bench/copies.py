"""How fast one donor sends slabs to others, and what that costs the reads that it serves meanwhile.

The source has the first of this process's cores to itself. A read is timed from its request to the first
byte of its reply. Both run at real-time priority, so this needs root.
"""

import argparse
import contextlib
import itertools
import multiprocessing
import os
import random
import socket
import statistics
import struct
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from harness import KIB, MIB, PAGE, Cluster, wire
from harness.stripes import LAST_COPY, SPARE_COPY, Stripes

SLAB = 32 * MIB
STRIPES = range(1, 9)
SOURCE, WITNESS, HEIRS, SINK = 0, 1, (2, 3), 4
PIECE = 64 * KIB
UNTAGGED = 2048
REPLY_BYTES = {0: 76 + PIECE, UNTAGGED: 60 + PIECE}


def processor_seconds(pid: int) -> float:
    """Of its first thread, which runs the event loop."""
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


def copy_for(stripes: Stripes, seconds: float, need: int) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for heir in HEIRS:
            for stripe in STRIPES:
                stripes.order(heir, stripe, SOURCE, WITNESS, need)
        for heir in HEIRS:
            assert all(stripes.await_order(heir).outcome == wire.DONE for _ in STRIPES)
            stripes.line(heir).ask(wire.FAREWELL)


def call_as_sink(cluster: Cluster, stripes: Stripes, cleanup: contextlib.ExitStack) -> wire.Caller:
    """Takes an heir's place. It discards what it pulls, so that the source is the bottleneck."""
    key = X25519PrivateKey.generate()

    def answer_pings(connection: socket.socket) -> None:
        line = wire.Callee(connection, stripes.secret, b"spillway\5\0\0\0", host_proof=bytes(96), key=key)
        while line.receive():
            line.send(wire.REPLY)

    cleanup.enter_context(contextlib.closing(wire.FakeDonor(cluster[SINK], answer_pings)))
    return wire.Caller(cluster[SOURCE], stripes.secret, "127.0.0.1", key=key, role=wire.PEER, version=7)


def time_pulls(sink: wire.Caller, stripes: Stripes, flags: int, seconds: float) -> str:
    pulls = itertools.cycle([
        (stripe, stripes.claim(SINK, SOURCE, stripe) + struct.pack("<IIQ32x", offset, PIECE, LAST_COPY))
        for stripe in STRIPES for offset in range(0, SLAB, PIECE)])
    scrap, owed, taken, start = bytearray(4 * MIB), 0, 0, time.monotonic()
    while (is_running := time.monotonic() < start + seconds) or owed:
        if is_running and owed < 64 * PIECE:
            sink.socket.sendall(b"".join(sink.frame(wire.PULL, *next(pulls), flags=flags) for _ in range(8)))
            owed += 8 * REPLY_BYTES[flags]
        size = sink.socket.recv_into(scrap, 0, socket.MSG_TRUNC)
        owed, taken = owed - size, taken + size
    return f"{taken / (time.monotonic() - start) / 1e9:.2f} GB/s"


def time_reads(line: wire.Caller, seconds: float) -> str:
    waits = []
    end = time.monotonic() + seconds
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while time.monotonic() < end:
        frame = line.frame(wire.READ, 1, wire.EXTENT.pack(random.randrange(0, SLAB, PAGE), PAGE), flags=1)
        start = time.perf_counter()
        line.socket.sendall(frame)
        first = line.socket.recv(1, socket.MSG_PEEK)
        waits.append((time.perf_counter() - start) * 1e6)
        assert first and len(line.receive().payload) == PAGE
        time.sleep(0.001)
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    percentiles = statistics.quantiles(waits, n=100)
    return f"reads p50 {percentiles[49]:4.0f} µs, p99 {percentiles[98]:4.0f} µs"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--repair-rate", default="1G")
    options = parser.parse_args()
    own, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    with Cluster(hosts=5, lend="512M", slab="32M", park_limit=0, lease_seconds=600,
                 repair_rate=options.repair_rate) as cluster, \
            contextlib.ExitStack() as cleanup:
        stripes = cleanup.enter_context(contextlib.closing(Stripes(cluster, SLAB)))
        source = cluster[SOURCE]
        os.sched_setaffinity(source.pid, [own])
        for stripe in STRIPES:
            stripes.fill(stripe, (SOURCE, WITNESS))
        os.sched_setscheduler(source.pid, os.SCHED_FIFO, os.sched_param(1))
        sink = call_as_sink(cluster, stripes, cleanup)
        for _ in range(options.runs):
            for name, flags in ("with tags", 0), ("as with a witness", UNTAGGED):
                print(f"to a sink, {name}: {time_pulls(sink, stripes, flags, options.seconds)}")
        for _ in range(options.runs):
            print(f"calm          {time_reads(stripes.line(SOURCE), options.seconds)}")
            for name, need in ("spare copies", SPARE_COPY), ("last copies", LAST_COPY):
                sent, busy = source.status()["copied_out_bytes"], processor_seconds(source.pid)
                start = time.monotonic()
                copy_for(stripes, options.seconds, need)
                took, busy = time.monotonic() - start, processor_seconds(source.pid) - busy
                gigabytes = (source.status()["copied_out_bytes"] - sent) / 1e9
                for heir in HEIRS:
                    stripes.hang_up(heir)
                copier = multiprocessing.Process(target=copy_for, args=(stripes, options.seconds, need))
                copier.start()
                reads = time_reads(stripes.line(SOURCE), options.seconds)
                copier.join()
                print(f"{name:13} {reads}; without reads {gigabytes / took:.2f} GB/s, "
                      f"or {gigabytes / busy:.2f} for each second of the source's processor")


if __name__ == "__main__":
    main()
