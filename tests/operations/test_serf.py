"""Hosts find each other through real Serf agents, and don't need them to go on paging."""

import json
import os
import signal
import subprocess

import pytest

from harness import MIB, SPILLWAY, process, spillway, wait_until
from harness.checks import assert_same
from harness.serf import Serf, add_host

GOSSIP_SECONDS = 90  # News that gossip fails to bring comes with Serf's full exchange, every 30 s.


def wait_for_peers(hosts, count):
    wait_until(lambda: all(host.status()["peers"] == count for host in hosts),
               f"{hosts} know {count} peers", GOSSIP_SECONDS, interval=0.1)


def wait_for_staleness(host, stale):
    wait_until(lambda: host.status()["peers_stale"] == stale, f"peers_stale is {stale}")


@pytest.mark.threaded
def test_a_running_volume_follows_hosts_that_join_and_leave(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=2, slab="4M", serf=True)
    configs = [host.config.read_text() for host in cluster.hosts]
    assert not any("peers" in config or "rack" in config for config in configs)
    device = start_device(cluster[0], 16 * MIB)
    data = device.fill()
    assert device.status()["disk_bytes"] == device.size  # One donor is too few.

    newcomer = add_host(cluster, rack=7)
    newcomer.configure(listen="0.0.0.0:0")
    serf = cleanup.enter_context(Serf(newcomer))
    serf.start()
    newcomer.restart()
    wait_for_peers(cluster.hosts, 3)
    wait_until(lambda: device.status()["makeshift_bytes"] == 0, "the volume uses the newcomer")
    assert newcomer.status()["rack"] == "rack7" and newcomer.lent_bytes() >= device.size
    tags = Serf(cluster[0]).tags()[newcomer.name]
    assert tags["spillway"].partition(":")[0] == serf.settings["bind"].partition(":")[0]
    assert tags["spillway_rack"] == "rack7"

    serf.command("leave")
    wait_for_peers(cluster[:2], 2)
    assert device.status()["degraded_bytes"] == 0  # What it holds stays, until it is drained.
    latecomer = start_device(cluster[0], 4 * MIB)
    latecomer.fill()
    assert latecomer.status()["donors"] == 1
    assert_same(device.read(), data)
    assert [host.config.read_text() for host in cluster[:2]] == configs


@pytest.mark.swap
def test_paging_goes_on_while_serf_is_down(cleanup, start_cluster, start_puppet):
    cluster = start_cluster(hosts=4, slab="4M", serf=True)
    serfs = [cleanup.enter_context(Serf(host)) for host in cluster.hosts]
    _, before = start_puppet(cluster[0])
    for serf in serfs:
        serf.kill()
    wait_for_staleness(cluster[0], True)
    assert "Paging goes on with the 4 peers" in cluster[0].log.read_text()

    cluster[0].restart()
    assert (cluster[0].status()["rack"], cluster[0].status()["peers"]) == ("rack0", 4)
    _, during = start_puppet(cluster[0])
    cluster.fullest_donor().restart()
    for puppet in (before, during):
        puppet.do("check", "write", "check")
        wait_until(lambda: cluster[0].borrowed() > 0 and not cluster[0].borrowed("degraded_bytes")
                   and not cluster[0].borrowed("disk_bytes"), "its pages are protected on donors")

    serfs[0].start()  # Alone, it knows nobody. That must not empty the list.
    wait_for_staleness(cluster[0], False)
    assert cluster[0].status()["peers"] == 4
    for serf in serfs[1:]:
        serf.start()
    wait_until(lambda: sum("spillway" in tags for tags in serfs[0].tags().values()) == 4,
               "every host has its tags again", GOSSIP_SECONDS, interval=0.2)


def test_a_frozen_serf_holds_nothing_up(start_cluster):
    cluster = start_cluster(hosts=2, serf=True)
    Serf(cluster[0]).pause()
    cluster[0].restart()
    assert (cluster[0].status()["peers"], cluster[0].status()["peers_stale"]) == (2, True)
    cluster[0].command("reload")
    os.kill(cluster[0].pid, signal.SIGTERM)
    wait_until(lambda: not process.state(cluster[0].pid), "the agent has stopped", seconds=5)
    spillway("cluster", "down", "--dir", cluster.directory)
    assert [process.state(Serf(host).pid) for host in cluster.hosts] == [None, None]


def test_a_changed_rack_tag_is_logged_and_taken_at_a_restart(start_cluster):
    cluster = start_cluster(hosts=2, serf=True)
    Serf(cluster[1]).command("tags", "-set", "rack=elsewhere")
    wait_until(lambda: "in rack elsewhere" in cluster[1].log.read_text(), "the agent notices")
    cluster[1].restart()
    assert cluster[1].status()["rack"] == "elsewhere"
    wait_until(lambda: Serf(cluster[0]).tags()["host1"]["spillway_rack"] == "elsewhere",
               "the others are told", GOSSIP_SECONDS, interval=0.2)


def test_a_host_stops_lending_when_its_tag_names_another_rack(start_cluster, start_device):
    cluster = start_cluster(hosts=4, slab="4M", serf=True)
    device = start_device(cluster[0], 16 * MIB)
    data = device.fill()
    moved = cluster.fullest_donor()
    Serf(moved).command("tags", "-set", "rack=elsewhere")
    wait_until(lambda: moved.status()["needs_restart"] == ["rack"], "it asks for a restart")
    wait_until(lambda: moved.lent_bytes() == 0, "its volumes have left")
    assert moved.status()["offer_bytes"] == 0
    assert_same(device.read(), data)


def test_a_rack_that_is_remembered_from_an_earlier_boot_is_not_lent_from(cleanup, start_cluster):
    host = start_cluster(hosts=2, serf=True)[1]
    serf = cleanup.enter_context(Serf(host))
    serf.kill()
    host.kill()
    roll = host.directory / "disk/serf-peers.json"
    roll.write_text(json.dumps(json.loads(roll.read_text()) | {"boot": "an earlier one"}))
    host.restart()
    assert host.status()["offer_bytes"] == 0
    serf.start()
    wait_until(lambda: host.status()["offer_bytes"] > 0, "Serf has confirmed the rack")


def test_a_first_start_names_what_serf_fails_to_give(cleanup, start_cluster):
    host = add_host(start_cluster(hosts=1, serf=True), rack=1)
    serf = cleanup.enter_context(Serf(host))

    def complaint():
        return spillway("agent", "--config", host.config, check=False, timeout=20).stderr

    assert "nothing listens there" in complaint()
    serf.configure(tags={}, rpc_auth="sesame")
    serf.start()
    assert "Authentication required" in complaint()
    (host.directory / "key").write_text(serf.settings["rpc_auth"] + "\n")
    host.configure(serf_auth_file="key")
    assert "-tag rack=NAME" in complaint()
    host.configure(rack="mine")
    host.restart()
    wait_for_peers([host], 2)


def test_cluster_up_says_that_serf_is_missing(tmp_path):
    command = [SPILLWAY, "cluster", "up", "--dir", tmp_path, "--hosts=2", "--racks=2", "--lend=0"]
    result = subprocess.run([*command, "--serf"], env={"PATH": tmp_path}, capture_output=True)
    assert result.returncode == 1 and b"run serf (is it installed?)" in result.stderr


@pytest.mark.parametrize("key, text", [("sesame", "\ufeffsesame\r\n"), ("sesame", "# For Serf.\r\nsesame # Ours.\n"),
                                       ("#sesame", "#sesame\n")])
def test_the_key_file_may_come_from_any_editor(cleanup, start_cluster, key, text):
    """Bug 1182."""
    host = add_host(start_cluster(hosts=1, serf=True), rack=1)
    serf = cleanup.enter_context(Serf(host))
    serf.configure(rpc_auth=key)
    serf.start()
    (host.directory / "key").write_bytes(text.encode())
    host.configure(serf_auth_file="key")
    host.restart()
    wait_for_peers([host], 2)
