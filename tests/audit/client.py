"""An NBD client that sends skewed, overlapping requests and notes every answer. It judges none."""

import math
import multiprocessing
import os
import random
import select
import struct
import time

import nbd

from harness import PAGE

from .record import GARBAGE, ZEROS, Request

CONNECTIONS = 3
IN_FLIGHT = 24
REQUESTS_PER_SECOND = 1500
SWEEP_PAGES = 64
PATIENCE_SECONDS = 60
LABEL = struct.Struct("<IIQ")  # The client's process, the page, the write.
PROCESSES = multiprocessing.get_context("spawn")


def contents(page, write):
    return LABEL.pack(os.getpid(), page, write) * (PAGE // LABEL.size)


def value_of(page, data):
    write = LABEL.unpack_from(data)[2]
    if write == ZEROS:
        return ZEROS if data == bytes(PAGE) else GARBAGE
    return write if data == contents(page, write) else GARBAGE


class Traffic:
    def __init__(self, uri, seed, requests_per_second=REQUESTS_PER_SECOND):
        self.requests = []
        self._random = random.Random(seed)
        self._requests_per_second = requests_per_second
        self._connections = [nbd.NBD() for _ in range(CONNECTIONS)]
        for connection in self._connections:
            connection.connect_uri(uri)
        self._pages = self._connections[0].get_size() // PAGE
        self._unanswered = 0
        self._next_swept = 0

    def sweep(self, kind, pages_each=SWEEP_PAGES):
        for first in range(0, self._pages, pages_each):
            self._wait_until_unanswered(IN_FLIGHT)
            self._send(kind, first, pages_each)
        self._wait_until_unanswered(0)

    def send_until(self, stopped):
        while not stopped():
            due = time.monotonic() + IN_FLIGHT / self._requests_per_second
            for _ in range(IN_FLIGHT - self._unanswered):
                self._send(*self._draw())
            while (left := due - time.monotonic()) > 0:
                self._poll(left)

    def _draw(self):
        kind, = self._random.choices(("read", "write", "trim", "scan"), (45, 45, 3, 7))
        if kind == "scan":  # So that a cold page's loss is seen before a write hides it.
            self._next_swept = (self._next_swept + SWEEP_PAGES) % self._pages
            return "read", self._next_swept, SWEEP_PAGES
        count = self._random.choice((1, 1, 1, 2, 4, 16))
        return kind, int((self._pages - count + 1) * self._random.random() ** 4), count

    def _send(self, kind, first, count):
        connection = self._random.choice(self._connections)
        index = len(self.requests)
        value = index + 1 if kind == "write" else ZEROS
        pages = range(first, first + count)
        buffer = bytearray(count * PAGE if kind == "read" else 0)

        def note_answer(error):
            request = self.requests[index]._replace(answered=time.monotonic(), ok=error.value == 0)
            if kind == "read" and request.ok:
                request.values[:] = (value_of(page, buffer[i * PAGE:(i + 1) * PAGE])
                                     for i, page in enumerate(pages))
            self.requests[index] = request
            self._unanswered -= 1
            return 1

        self.requests.append(
            Request(kind, first, [value] * count, time.monotonic(), math.inf, False))
        self._unanswered += 1
        if kind == "read":
            connection.aio_pread(buffer, first * PAGE, note_answer)
        elif kind == "write":
            data = b"".join(contents(page, value) for page in pages)
            connection.aio_pwrite(data, first * PAGE, note_answer)
        else:
            connection.aio_trim(count * PAGE, first * PAGE, note_answer)

    def _wait_until_unanswered(self, most):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self._unanswered > most:
            if time.monotonic() > deadline:
                raise TimeoutError
            self._poll(1)

    def _poll(self, seconds):
        by_fd = {connection.aio_get_fd(): connection for connection in self._connections}
        sending = [fd for fd, connection in by_fd.items()
                   if connection.aio_get_direction() & nbd.AIO_DIRECTION_WRITE]
        readable, writable, _ = select.select(by_fd, sending, [], seconds)
        for fd in readable:
            by_fd[fd].aio_notify_read()
        for fd in set(writable) - set(readable):
            by_fd[fd].aio_notify_write()


def _serve(uri, seed, pipe):
    traffic = Traffic(uri, seed)
    try:
        traffic.sweep("write")
        pipe.send("filled")
        traffic.send_until(pipe.poll)
        traffic.sweep("read")
    except (TimeoutError, nbd.Error):
        pass  # The record shows it, as requests that failed or were never answered.
    pipe.send(traffic.requests)


class Client:
    """Traffic in a process of its own. It fills the device first, and reads all of it last."""

    def __init__(self, device, seed):
        self._pipe, theirs = PROCESSES.Pipe()
        PROCESSES.Process(target=_serve, args=(device.uri, seed, theirs), daemon=True).start()

    def wait_until_filled(self):
        if self._pipe.recv() != "filled":
            raise RuntimeError("a device could not be filled before any fault")

    def finish(self):
        """Returns every Request."""
        self._pipe.send("stop")
        return self._pipe.recv()
