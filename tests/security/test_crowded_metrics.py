"""Strangers at the metrics port, while a scrape is under way."""

import signal
import socket
import time

import pytest

from harness import MIB, wire


@pytest.mark.parametrize("source, says", [("127.0.0.1", b""), ("127.0.0.2", b"GET /metrics HTTP/1.1\r\n\r\n")],
                         ids=["idle", "asking"])
def test_they_cannot_cut_off_a_scrape_that_waits(cleanup, cluster, start_device, source, says):
    address = wire.address_of(cluster[0].status()["metrics"])
    device = start_device(cluster[0], MIB)
    device.fill()
    device.process.send_signal(signal.SIGSTOP)  # It keeps the scrape waiting.
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    scrape = cleanup.enter_context(socket.create_connection(address, 30, ("127.0.0.1", 0)))
    scrape.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
    time.sleep(0.3)
    for _ in range(64):
        cleanup.enter_context(socket.create_connection(address, 30, (source, 0))).sendall(says)
    assert scrape.recv(12) == b"HTTP/1.1 200"
