"""A link so slow that one message takes longer than a silent donor is waited for."""

import os
import subprocess

import nbd
import pytest

from harness import KIB, network, wait_until
from harness.checks import needs_root

SIZE = 256 * KIB


@needs_root
@pytest.mark.idle
@pytest.mark.parametrize("request_kind", ["read", "write"])
def test_it_costs_only_time(cleanup, start_cluster, start_device, request_kind):
    cleanup.enter_context(network.private_network())
    network.ip("link set lo mtu 1500")
    cluster = start_cluster(hosts=3, slab="1M", disk_limit=0)
    client = start_device(cluster[0], SIZE).connect()
    data = os.urandom(SIZE)
    client.pwrite(data, 0)
    subprocess.run("tc qdisc add dev lo root tbf rate 400kbit burst 4k latency 100ms".split(),
                   check=True)
    buffer = nbd.Buffer.from_bytearray(bytearray(data if request_kind == "write" else SIZE))
    request = (client.aio_pwrite if request_kind == "write" else client.aio_pread)(buffer, 0)
    wait_until(lambda: client.poll(100) and client.aio_command_completed(request), "it is answered",
               seconds=60)
    subprocess.run("tc qdisc del dev lo root".split(), check=True)
    assert buffer.to_bytearray() == data == client.pread(SIZE, 0)
