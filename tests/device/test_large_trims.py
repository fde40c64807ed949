"""Trims of a large device take their turn."""

import signal
import socket
import struct

from harness import GIB, PAGE, process, wait_until

REQUEST_MAGIC, WRITE, DISCONNECT, TRIM = 0x25609513, 1, 2, 4


def test_a_deep_queue_of_large_trims_holds_up_no_other_client(start_cluster, start_device):
    device = start_device(start_cluster(hosts=3)[0], 8192 * GIB)
    trimmer, reader = device.connect(), device.connect()
    trims = [struct.pack(">IHHQQI", REQUEST_MAGIC, 0, TRIM, i, i * 2 * GIB, 2 * GIB)
             for i in range(1, 4096)]
    with socket.fromfd(trimmer.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as raw:
        raw.settimeout(20)
        raw.sendall(b"".join(trims))
        raw.recv(1)
        began = process.cpu_seconds(device.process.pid)
        assert reader.pread(PAGE, 0) == bytes(PAGE)
        assert process.cpu_seconds(device.process.pid) - began < 3


def test_a_write_behind_them_is_made_though_its_client_has_left(start_cluster, start_device):
    device = start_device(start_cluster(hosts=3)[0], 2 * GIB)
    client, data = device.connect(), b"x" * PAGE

    def request(command, length):
        return struct.pack(">IHHQQI", REQUEST_MAGIC, 0, command, 0, 0, length)

    process.stop(device.process.pid)
    with socket.fromfd(client.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as raw:
        raw.sendall(4 * request(TRIM, 2 * GIB) + request(WRITE, PAGE) + data + request(DISCONNECT, 0))
        raw.shutdown(socket.SHUT_RDWR)
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: device.connect().pread(PAGE, 0) == data, "it is written", seconds=10)
