"""Settings and surroundings that are unusual, but allowed."""

import os
import signal
import time

from harness import MIB, process, wait_until
from harness.cgroup import task_limited
from harness.checks import assert_same, needs_root


def test_racks_are_told_apart_in_any_script(start_cluster, start_device):
    cluster = start_cluster(hosts=5, slab="1M")
    peers = ", ".join(f'{{ address = "{host.status()["listen"]}" }}' for host in cluster.hosts)
    for host, rack in zip(cluster.hosts, "ААААБ"):
        host.configure(rack=f"стойка-{rack}", peers=None)
        host.config.write_text(host.config.read_text() + f"peers = [{peers}]\n")
        host.restart()
    device = start_device(cluster[0], 16 * MIB)
    device.fill()
    wait_until(lambda: not any(map(device.status().get, ("makeshift_bytes", "degraded_bytes"))),
               "its pages are where they belong", seconds=15)
    assert cluster[4].lent_bytes() >= device.size


@needs_root
def test_a_look_up_that_hangs_holds_nothing_up(start_cluster):
    host = start_cluster(hosts=1)[0]
    records = host.directory / "hosts"
    os.mkfifo(records)
    host.restart(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', records])
    for name in ("first.test:7460", "second.test:7460"):
        host.configure(dns=name)
        host.command("reload", timeout=10)
    host.command("reclaim", "1G", timeout=10)
    os.kill(host.pid, signal.SIGTERM)
    wait_until(lambda: not process.state(host.pid), "the agent has stopped", seconds=10)


@needs_root
def test_an_agent_that_restarts_while_dns_is_down_keeps_its_peers(start_cluster):
    host = start_cluster(hosts=1)[0]
    records, sources = host.directory / "hosts", host.directory / "nsswitch.conf"
    records.write_text("127.0.0.2 spillway.test\n127.0.0.3 spillway.test\n")
    sources.write_text("hosts: files\n")
    wrapper = ["unshare", "--mount", "sh", "-c", f'mount --bind {records} /etc/hosts && '
               f'mount --bind {sources} /etc/nsswitch.conf && exec "$@"', "sh"]
    host.configure(peers=[], dns="spillway.test:7460", dns_interval_seconds=1)
    host.restart(wrapper)
    wait_until(lambda: host.status()["peers"] == 2, "DNS has answered")
    records.write_text("")
    wait_until(lambda: host.status()["peers_stale"], "DNS has failed")
    host.restart(wrapper)
    assert (host.status()["peers"], host.status()["peers_stale"]) == (2, True)


@needs_root
def test_a_device_needs_no_new_thread_to_turn_to_its_disk(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="4M")
    cgroup, wrapper = cleanup.enter_context(task_limited())
    device = start_device(cluster[0], 8 * MIB, wrapper=wrapper)
    data = device.fill()
    (cgroup / "pids.max").write_text((cgroup / "pids.current").read_text())
    for donor in cluster[1:]:
        donor.reclaim()
    wait_until(lambda: device.process.poll() is not None or device.status()["disk_bytes"] == device.size,
               "its pages are on its disk")
    assert_same(device.read(), data)


def test_an_idle_volume_keeps_the_shortest_lease(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="4M", lease_seconds=1)
    start_device(cluster[0], 4 * MIB).fill()
    time.sleep(7)
    assert [host.status()["leases_expired"] for host in cluster.hosts] == [0, 0, 0]


def test_a_local_cluster_shares_its_board_and_its_links(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="1M", host_link="100M")
    start_device(cluster[0], 4 * MIB).fill()
    assert "doing without" not in cluster.logs()
