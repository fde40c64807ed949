"""The agent as an operator meets it: status, metrics, membership, permissions, and headroom."""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import time

import pytest

from bench.device import library
from harness import MIB, SPILLWAY, process, spillway, wait_until
from harness.cgroup import Cgroup
from harness.checks import assert_same, needs_root
from harness.load import Load


def read_while_steady(lent_bytes, read):
    """Both results, from one moment: a volume returns its spare slabs a second after it writes."""

    def attempt():
        before, result = lent_bytes(), read()
        return (before, result) if lent_bytes() == before else None

    return wait_until(attempt, "what is lent stands still")


def test_a_hosts_totals_are_degraded_while_a_borrower_is(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, lend="256M", slab="4M")
    for size in (MIB, 2 * MIB):
        start_device(cluster[0], size).fill()
    totals = cluster[0].status()["totals"]
    assert (totals["stored_bytes"], totals["degraded_bytes"]) == (3 * MIB, 0)
    for donor in (cluster[1], cluster[2]):
        donor.pause()
        cleanup.callback(donor.resume)
    assert cluster[0].status()["totals"]["degraded_bytes"] == 3 * MIB


@pytest.mark.sanitized
def test_status_and_metrics_tell_the_same_true_story(cluster, start_device):
    device = start_device(cluster[0], 16 * MIB)
    device.fill()
    lent, entry = read_while_steady(cluster.lent_bytes, device.status)
    assert (entry["remote_bytes"], entry["disk_bytes"], entry["degraded_bytes"]) == (16 * MIB, 0, 0)
    assert lent == entry["leased_bytes"] >= 32 * MIB
    assert re.search(rf"{device.process.pid} .* 16.0 MiB", cluster[0].command("status").stdout)
    assert re.search(rf'^spillway_volume_remote_bytes{{pid="{device.process.pid}".* {16 * MIB}$',
                     cluster[0].metrics(), re.MULTILINE)
    donor = cluster.fullest_donor()
    status = donor.status()
    assert (status["host"], status["rack"]) == (donor.name, f"rack{donor.rack}")
    assert status["listen"].startswith("127.") and status["metrics"].startswith("127.")
    lent, metrics = read_while_steady(donor.lent_bytes, donor.metrics)
    assert f"\nspillway_donor_lent_bytes {lent}\n" in metrics


def test_a_paused_borrower_does_not_hold_up_the_status(cluster, start_device):
    device = start_device(cluster[0], MIB)
    device.process.send_signal(signal.SIGSTOP)
    [entry] = cluster[0].status()["borrowers"]
    device.process.send_signal(signal.SIGCONT)
    assert not entry["responsive"]
    assert device.status()["responsive"]


def test_cluster_down_stops_paused_and_restarted_agents(cluster):
    cluster[1].pause()
    cluster[2].restart()
    cluster[3].kill()
    spillway("cluster", "down", "--dir", cluster.directory)
    assert [process.state(host.pid) for host in cluster.hosts] == [None] * len(cluster.hosts)


@pytest.mark.alone
def test_a_round_trip_takes_the_delay_and_many_share_it(start_cluster):
    delay_us = 20000
    cluster = start_cluster(hosts=3, slab="4M", delay_us=delay_us)
    result = library(cluster[0], seconds=0.3, size=2 * MIB)
    for pattern in ("read 4K", "write 4K", "read 4K x32"):
        assert delay_us <= result[pattern]["latency"]["p50_us"] < 2 * delay_us, pattern


@needs_root
@pytest.mark.threaded
def test_peers_follow_a_dns_name(cluster, start_device):
    addresses = [host.status()["listen"].split(":") for host in cluster.hosts]
    records = cluster.directory / "hosts"

    def publish(hosts):
        records.write_text("".join(f"{ip} spillway.test\n" for ip, _ in hosts))

    publish(addresses[:1])
    cluster[0].configure(peers=[], dns=f"spillway.test:{addresses[0][1]}", dns_interval_seconds=1)
    cluster[0].restart(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"',
                        records])
    device = start_device(cluster[0], 8 * MIB)
    data = device.fill()
    assert cluster.lent_bytes() == 0
    publish(addresses)
    wait_until(lambda: device.status()["disk_bytes"] == 0, "the pages have moved to the new peers")
    assert cluster[0].status()["peers"] == len(addresses)
    assert_same(device.read(), data)


@needs_root
def test_a_dns_name_without_hosts_hides_no_other(cluster):
    addresses = [host.status()["listen"].split(":") for host in cluster.hosts]
    records, resolvers = cluster.directory / "hosts", cluster.directory / "nsswitch.conf"
    records.write_text("".join(f"{ip} part{i % 2}.test\n" for i, (ip, _) in enumerate(addresses)))
    resolvers.write_text("hosts: files\n")
    cluster[0].configure(peers=[], dns=f"part0.test,none.test, part1.test:{addresses[0][1]}")
    cluster[0].restart(["unshare", "--mount", "sh", "-c", f"mount --bind {records} /etc/hosts && "
                        f'mount --bind {resolvers} /etc/nsswitch.conf && exec "$@"', "sh"])
    wait_until(lambda: cluster[0].status()["peers"] == len(addresses), "all are listed")
    wait_until(lambda: "no host for none.test" in cluster[0].log.read_text(), "it has logged")


@needs_root
def test_several_dns_names_list_ten_thousand_peers_and_the_agent_learns_the_nearest_racks(cluster):
    addresses = [host.status()["listen"].split(":") for host in cluster.hosts]
    far_block = int(addresses[0][0].split(".")[1]) ^ 128
    ips = [ip for ip, _ in addresses]
    ips += [f"127.{far_block}.{1 + i // 250}.{1 + i % 250}" for i in range(10_000 - len(ips))]
    records = cluster.directory / "hosts"
    records.write_text("".join(f"{ip} part{i % 5}.test\n" for i, ip in enumerate(ips)))
    cluster[0].configure(peers=[], dns=",".join(f"part{i}.test" for i in range(5)) + f":{addresses[0][1]}")
    cluster[0].restart(["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', records])
    wait_until(lambda: cluster[0].status()["peers"] == len(ips), "all are listed")

    def racks_told_to_a_borrower():
        with socket.socket(socket.AF_UNIX) as line:
            line.connect(str(cluster[0].socket))
            line.sendall(b'{"type":"borrow"}\n')
            return {peer["rack"] for peer in json.loads(line.makefile().readline())["candidates"]}

    wait_until(lambda: racks_told_to_a_borrower() >= {f"rack{host.rack}" for host in cluster.hosts},
               "the racks are known", seconds=90)


def test_a_volume_follows_its_agent_to_other_sockets_and_back(cluster, start_device):
    host = cluster[0]
    device = start_device(host, 4 * MIB, protection="2")
    data = device.fill()
    records = host.directory / "disk" / "enrolments"
    for name in "second.sock", "third.sock", "agent.sock":
        wait_until(lambda: any(f'"{host.socket}"' in file.read_text() and json.loads(file.read_text())["donors"]
                               for file in records.glob("*") if not file.suffix), "its record is on the disk")
        host.socket = host.directory / name
        host.configure(socket=str(host.socket))
        host.start()
        wait_until(lambda: [one["responsive"] for one in host.status()["borrowers"]] == [True], "it has rejoined")
        host.command("reload")
    assert_same(device.read(), data)
    device.kill()
    wait_until(lambda: cluster.lent_bytes() == 0, "its death is noticed")


@pytest.mark.long
@pytest.mark.xfail(raises=TimeoutError, reason="bug 2252: no record tells the agent of its earlier socket")
def test_a_volume_follows_its_agent_to_another_socket_and_directory_at_once(cluster, start_device):
    host = cluster[0]
    start_device(host, 4 * MIB).fill()
    host.socket = host.directory / "second.sock"
    host.configure(socket=str(host.socket), disk_directory=str(host.directory / "ssd"))
    host.start()
    wait_until(lambda: host.status()["borrowers"], "it has rejoined", seconds=10)


def test_the_secret_can_be_rotated_under_a_live_volume(cluster, start_device):
    device = start_device(cluster[0], 16 * MIB)
    data = device.fill()
    file = cluster.directory / "secret"
    old, new = file.read_text().strip(), os.urandom(32).hex()
    for done, secrets in enumerate([(old, new), (new, old), (new,)], start=1):
        file.write_text("\n".join(secrets))
        for host in cluster.hosts:
            os.kill(host.pid, signal.SIGHUP)
            wait_until(lambda: host.log.read_text().count("reloaded") == done, "it has reloaded")
    for host in cluster[1:]:
        host.command("drain")
        host.restart()
        assert_same(device.read(), data)
    assert device.status()["disk_bytes"] == 0


@needs_root
def test_a_donor_makes_way_for_a_local_job_and_offers_again(cleanup, start_cluster, start_device):
    limit, headroom, job_size = 640 * MIB, 128 * MIB, 300 * MIB
    cgroup = cleanup.enter_context(Cgroup.create(limit))
    cluster = start_cluster(hosts=3, lend="1G", slab="4M")
    donor = cluster[1]
    # It can afford about 440 MiB, and the device is to fill 400 of them.
    donor.configure(watch_cgroup=str(cgroup.path), headroom=headroom, calm_seconds=3, reserve_percent=0)
    donor.restart(cgroup.wrap([]))
    assert donor.status()["offer_bytes"] <= limit - headroom
    device = start_device(cluster[0], 400 * MIB)
    data = device.fill()
    assert donor.lent_bytes() + job_size > limit
    assert donor.status()["reclaims"] == 0

    grow = (f"import time\nheld = []\nfor _ in range({job_size // MIB}):\n"
            "    held.append(b'x' * 2**20)\n    time.sleep(0.02)\nprint(flush=True)\ninput()")
    with subprocess.Popen(cgroup.wrap([sys.executable, "-c", grow]), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as job:
        job.stdout.readline()
        wait_until(lambda: donor.lent_bytes() <= limit - headroom - job_size, "there is headroom", 2)
        reclaims = donor.status()["reclaims"]
        time.sleep(5)
        assert donor.status()["reclaims"] == reclaims, "the donor is flapping"
        job.communicate(b"\n")
    assert (job.returncode, cgroup.oom_kills()) == (0, 0)
    wait_until(lambda: donor.lent_bytes() >= device.size, "the donor lends again")
    assert_same(device.read(), data)


@needs_root
def test_a_herd_is_lent_no_more_than_the_host_has(cleanup, start_cluster):
    limit = 1024 * MIB
    cgroup = cleanup.enter_context(Cgroup.create(limit))
    cluster = start_cluster(hosts=2, lend="4G", slab="32M")
    donor = cluster[1]
    donor.configure(watch_cgroup=str(cgroup.path))
    # On one core, it grants leases much faster than it takes their memory from the system.
    donor.restart(cgroup.wrap(["taskset", "-c", str(min(os.sched_getaffinity(0)))]))
    with Load([cluster[0]] * 64, MIB, processes=2, rate=2) as load:
        load.fill()
        for _ in range(40):
            assert donor.status()["offer_bytes"] < limit
            time.sleep(0.05)
    assert donor.status()["reclaims"] == cgroup.oom_kills() == 0


@needs_root
def test_a_reclaim_goes_before_the_hosts_other_work(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="4M", park_limit=0)
    device = start_device(cluster[0], MIB)
    device.fill()
    device.process.send_signal(signal.SIGSTOP)  # So that the reclaim takes all its time.
    cleanup.callback(device.process.send_signal, signal.SIGCONT)

    def is_ordinary():
        return os.sched_getscheduler(cluster[1].pid) == os.SCHED_OTHER

    with subprocess.Popen([SPILLWAY, "reclaim", "--agent", cluster[1].socket, "1T"]):
        wait_until(lambda: not is_ordinary(), "the agent goes first")
    assert is_ordinary()


def test_memory_pressure_makes_a_donor_reclaim(cluster, start_device):
    """Real stalls can't be had on demand, so plain files stand in for a v2 cgroup full of cache."""
    cgroup = cluster.directory / "cgroup"
    cgroup.mkdir()
    for name, text in {"max": 1024 * MIB, "current": 1020 * MIB, "pressure": "some total=0",
                       "stat": f"anon 0\nactive_file {900 * MIB}\ninactive_file 0"}.items():
        (cgroup / f"memory.{name}").write_text(f"{text}\n")
    donor = cluster[1]
    donor.configure(watch_cgroup=str(cgroup), pressure_percent=10)
    donor.restart()
    for host in cluster[3:]:
        host.lend(0)
    device = start_device(cluster[0], 64 * MIB)
    data = device.fill()
    lent = donor.lent_bytes()
    (cgroup / "next").write_text("some avg10=9.00 avg60=1.00 avg300=0.20 total=900000\n")
    (cgroup / "next").rename(cgroup / "memory.pressure")
    wait_until(lambda: 0 < donor.lent_bytes() <= 0.75 * lent, "a quarter is reclaimed", 5)
    assert "memory pressure" in donor.log.read_text()
    assert_same(device.read(), data)
