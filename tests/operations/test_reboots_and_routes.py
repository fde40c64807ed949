"""A reboot frees the slabs of the dead though routes come and go."""

import json
import signal
import time

import pytest

from harness import MIB, network, wait_until
from harness.checks import needs_root
from harness.reboot import PROMISED, await_record, cut_power, held_bytes

SIZE = 8 * MIB

pytestmark = pytest.mark.idle
for_one_donor_and_for_all = pytest.mark.parametrize("cut_off", [1, 2], ids=["first donor", "all donors"])


def set_unreachable(verb, addresses):
    for address in addresses:
        network.ip(f"route {verb} table local unreachable {str(address).split(':')[0]}/32")


def donors_of(host):
    return json.loads(await_record(host).read_text())["donors"]


@needs_root
def test_slabs_are_freed_though_another_network_comes_up_first(cleanup, start_cluster, start_device):
    cleanup.enter_context(network.private_network())
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].ensure_hardware()
    device = start_device(cluster[0], SIZE)
    device.fill()
    donor = json.loads(await_record(cluster[0]).read_text())["donors"][0].split(":")[0]
    cut_power(cluster[0], boot="earlier")
    device.kill()
    route = f"table local local {donor}/32 dev lo src 127.0.0.99"
    network.ip("address add 127.0.0.99/32 dev lo")
    network.ip(f"route add {route}")
    cluster[0].restart()
    assert cluster[0].status()["borrowers"] == [] and "; telling its" not in cluster[0].log.read_text()
    network.ip(f"route del {route}")
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
@for_one_donor_and_for_all
@pytest.mark.parametrize("when", ["before the reboot", "after the reboot"])
def test_slabs_are_freed_though_a_card_appears_while_the_network_is_down(cleanup, start_cluster,
                                                                         start_device, when, cut_off):
    def add_card():
        (card / "device").mkdir(parents=True)
        (card / "address").write_text("02:00:00:00:00:02\n")

    cleanup.enter_context(network.private_network())
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards("02:00:00:00:00:01")
    card = cluster[0].directory / "cards/eth1"
    device = start_device(cluster[0], SIZE)
    device.fill()
    record = await_record(cluster[0])
    donors = donors_of(cluster[0])[:cut_off]
    # Or its socket would deliver a last word once the routes are back, as none does after a power cut.
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.kill)
    set_unreachable("add", donors)
    if when == "before the reboot":
        add_card()
        wait_until(lambda: "02:00:00:00:00:02" in record.read_text(), "the record names the card")
    cut_power(cluster[0], boot="earlier")
    device.kill()
    evidence = record.read_text()
    cluster[0].restart()
    if when == "after the reboot":
        add_card()
        time.sleep(2)  # It looks once a second.
    if cut_off == 2:  # Or the other donor is told at once.
        assert record.read_text() == evidence
    set_unreachable("del", donors)
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
@for_one_donor_and_for_all
def test_slabs_are_freed_though_the_agent_restarted_while_the_network_was_down(cleanup, start_cluster,
                                                                               start_device, cut_off):
    cleanup.enter_context(network.private_network())
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards("02:00:00:00:00:01")
    device = start_device(cluster[0], SIZE)
    device.fill()
    donors = donors_of(cluster[0])[:cut_off]
    set_unreachable("add", donors)
    cluster[0].restart()
    device.status()
    set_unreachable("del", donors)
    device.read()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)


@needs_root
def test_slabs_are_freed_though_the_first_donor_has_no_route_any_more(cleanup, start_cluster, start_device):
    cleanup.enter_context(network.private_network())
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards("02:00:00:00:00:01")
    device = start_device(cluster[0], SIZE)
    device.fill()
    first = donors_of(cluster[0])[0]
    cut_power(cluster[0], boot="earlier")
    device.kill()
    [gone] = [host for host in cluster[1:] if host.status()["listen"] == first]
    gone.kill()
    set_unreachable("add", [first])
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the other donor's slabs are free", seconds=PROMISED)


@needs_root
def test_slabs_are_freed_though_their_record_was_first_written_with_no_route(cleanup, start_cluster, start_device):
    cleanup.enter_context(network.private_network())
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    cluster[0].show_cards("02:00:00:00:00:01")
    device = start_device(cluster[0], SIZE)
    cluster[0].kill()
    device.fill()
    donors = [host.status()["listen"] for host in cluster[1:]]
    set_unreachable("add", donors)
    cluster[0].restart()
    record = await_record(cluster[0])
    set_unreachable("del", donors)
    wait_until(lambda: json.loads(record.read_text())["own_address"], "the record has an address", seconds=10)
    device.read()
    cut_power(cluster[0], boot="earlier")
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=PROMISED)
