"""Calls that reach another donor than the one that was dialled."""

import contextlib
import socket
import threading
import time

import pytest

from harness import MIB, wait_until, wire
from harness.checks import assert_same


def relay(cleanup, route, sizes):
    """Returns an address whose calls go to `route[0]`. Adds to `sizes` what it carries."""

    def carry(source, sink):
        with contextlib.suppress(OSError), source:
            while data := source.recv(65536):
                sizes.append(len(data))
                sink.sendall(data)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(wire.address_of(route[0]))
                for pair in ends, ends[::-1]:
                    threading.Thread(target=carry, args=pair, daemon=True).start()

    listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    cleanup.callback(listener.shutdown, socket.SHUT_RDWR)
    threading.Thread(target=serve, daemon=True).start()
    return "{}:{}".format(*listener.getsockname())


@pytest.mark.parametrize("route", ["wrong", "nat"])
def test_nothing_is_leased_through_a_route_to_another_peer(cleanup, start_cluster, start_device, route):
    cluster = start_cluster(hosts=3, slab="1M")
    donors = [host.status()["listen"] for host in cluster[1:]]
    sizes = []
    relays = [relay(cleanup, [donor], sizes) for donor in donors]
    peers = [f'{{ address = "{each}" }}' for each in relays + (donors if route == "wrong" else [])]
    cluster[0].configure(peers=None)
    cluster[0].config.write_text(cluster[0].config.read_text() + f"peers = [{', '.join(peers)}]\n")
    cluster[0].restart()
    device = start_device(cluster[0], 4 * MIB)
    data = device.fill()
    if route == "wrong":
        wait_until(lambda: "instead; check the network" in device.log.read_text(), "it has noticed")
    wait_until(lambda: device.status()["disk_bytes"] == 0, "both copies are on donors")
    assert_same(device.read(), data)
    assert (sum(sizes) < MIB) == (route == "wrong")


def test_a_release_message_that_reaches_another_peer_is_sent_again(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="1M")
    holder, other = (host.status()["listen"] for host in cluster[1:])
    route, sizes = [holder], []
    peers = [f'{{ address = "{each}" }}' for each in (relay(cleanup, route, sizes), other)]
    cluster[0].configure(peers=None)
    cluster[0].config.write_text(cluster[0].config.read_text() + f"peers = [{', '.join(peers)}]\n")
    cluster[0].restart()
    device = start_device(cluster[0], 4 * MIB)
    device.fill()
    wait_until(lambda: device.status()["disk_bytes"] == 0, "both copies are on donors")
    route[0] = other
    device.kill()
    wait_until(lambda: cluster[2].lent_bytes() == 0, "the other donor has been told")
    time.sleep(1)
    assert cluster[1].lent_bytes() > 0
    assert list((cluster[0].directory / "agent.sock.enrolments").glob(f"{device.process.pid}-*"))
    route[0] = holder
    wait_until(lambda: cluster[1].lent_bytes() == 0, "the holder has been told")


def test_the_dead_are_freed_behind_an_address_that_is_listed_no_more(cleanup, start_cluster, start_device):
    def list_peers(addresses):
        cluster[0].configure(peers=None)
        peers = ", ".join(f'{{ address = "{each}" }}' for each in addresses)
        cluster[0].config.write_text(cluster[0].config.read_text() + f"peers = [{peers}]\n")
        cluster[0].command("reload")

    cluster = start_cluster(hosts=3, slab="1M")
    donors = [host.status()["listen"] for host in cluster[1:]]
    list_peers([relay(cleanup, [donor], []) for donor in donors])
    devices = [start_device(cluster[0], MIB) for _ in range(3)]
    for device in devices:
        device.fill()
    list_peers(donors)
    for device in devices:
        device.kill()
    wait_until(lambda: not any(host.status()["tenants"] for host in cluster[1:]), "the slabs are free")
