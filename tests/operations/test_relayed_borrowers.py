"""The process that calls the agent need not be the borrower."""

import subprocess
import sys
import time

import pytest

from harness import MIB, process, wait_until
from harness.checks import assert_same, needs_root
from harness.device import Device

SIZE = 8 * MIB
RELAY = """
import os, select, socket, sys
listener = socket.socket(socket.AF_UNIX)
listener.bind(sys.argv[1])
listener.listen()
print(flush=True)
caller = listener.accept()[0]
agent = socket.socket(socket.AF_UNIX)
agent.connect(sys.argv[2])
while data := (source := select.select([caller, agent], [], [])[0][0]).recv(65536):
    (agent if source is caller else caller).sendall(data)
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3, lend="64M", slab="4M")


@pytest.mark.idle
def test_the_end_of_a_relay_is_not_its_borrowers(cleanup, cluster):
    outlive_a_relay(cleanup, cluster, wrapper=[])


@needs_root
@pytest.mark.idle
def test_nor_is_it_if_each_is_the_first_process_of_its_namespace(cleanup, cluster):
    outlive_a_relay(cleanup, cluster, wrapper=["unshare", "--pid", "--fork", "--kill-child"])


def outlive_a_relay(cleanup, cluster, wrapper):
    path = cluster[0].directory / "relay.sock"
    relay = cleanup.enter_context(subprocess.Popen(
        [*wrapper, sys.executable, "-c", RELAY, path, cluster[0].socket], stdout=subprocess.PIPE))
    cleanup.callback(relay.kill)
    relay.stdout.readline()
    device = cleanup.enter_context(Device(cluster[0], SIZE, wrapper=wrapper, agent=path))
    cleanup.callback(device.kill)
    data = device.fill()
    assert cluster[0].status()["borrowers"][0]["remote_bytes"] == SIZE
    relay.kill()
    time.sleep(1)
    assert_same(device.read(), data)
    device.kill()
    wait_until(lambda: not any(host.status()["tenants"] for host in cluster[1:]), "the slabs are free")


@needs_root
def test_a_borrower_in_a_pid_namespace_is_not_taken_for_a_relay(cleanup, cluster):
    inside = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    device = cleanup.enter_context(Device(cluster[0], SIZE, wrapper=inside))
    cleanup.callback(device.kill)
    device.fill()
    [borrower] = cluster[0].status()["borrowers"]
    assert [borrower["pid"]] == list(process.children(device.process.pid))
