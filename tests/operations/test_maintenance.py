"""Drains, rolling restarts, other versions and a new secret, all under checked load."""

import os
import signal
import socket
import struct
import subprocess
import time

import pytest

from bench.catalog import WORKLOADS
from bench.reference import run_reference
from harness import MIB, SPILLWAY, process, wait_until
from harness.checks import assert_same
from harness.container import Container
from harness.repeat import Repeat

REWRITTEN = 4 * MIB  # The part of a device that verified_traffic uses.
HARM = ("degraded_bytes", "makeshift_bytes", "disk_bytes", "lost_bytes")


def harm_in(cluster):
    """Whatever any borrower on a running host says is wrong with its protection."""
    return [(host, borrower["name"], kind) for host in cluster.serving()
            for borrower in host.status()["borrowers"] for kind in HARM if borrower[kind]]


def start_drain(host):
    return subprocess.Popen([SPILLWAY, "drain", "--agent", host.socket], stdout=subprocess.PIPE,
                            stderr=subprocess.PIPE, text=True)


def stop_and_start(host):
    os.kill(host.pid, signal.SIGTERM)
    wait_until(lambda: not process.state(host.pid), f"{host} has stopped")
    host.restart()


@pytest.mark.parametrize("protection", ["2", "3", "4+2"])
def test_a_drain_never_lowers_protection(start_cluster, start_device, verified_traffic, protection):
    cluster = start_cluster(hosts=8, slab="1M", repair_rate="64M")  # Slow enough to watch.
    device = start_device(cluster[0], 24 * MIB, protection)
    data = device.fill()
    donor = cluster.fullest_donor()
    samples = []
    with verified_traffic(device), start_drain(donor) as drain:
        while drain.poll() is None:
            samples.append(device.status())
        assert drain.returncode == 0
        assert [donor.status()[key] for key in ("lent_bytes", "parked_bytes")] == [0, 0]
        donor.kill()
        time.sleep(0.3)
        samples.append(device.status())
    assert len({sample["pages_moved"] for sample in samples}) >= 5, "too few samples saw it move"
    assert [sample for sample in samples if any(sample[kind] for kind in HARM)] == []
    assert samples[-1]["pages_repaired"] == 0
    assert_same(device.read()[REWRITTEN:], data[REWRITTEN:])


@pytest.mark.parametrize("protection, spares", [("2", 1), ("4+2", 2)])
def test_other_donors_may_die_in_the_middle_of_a_drain(start_cluster, start_device, protection, spares):
    """The test above takes the volume's word for its protection. This one uses it all up."""
    cluster = start_cluster(hosts=8, slab="1M", repair_rate="32M")
    device = start_device(cluster[0], 24 * MIB, protection)
    data = device.fill()
    donor, *others = sorted(cluster.hosts, key=lambda host: -host.lent_bytes())
    with start_drain(donor) as drain:
        wait_until(lambda: device.status()["pages_moved"] > 0, "pages are moving", interval=0)
        for victim in others[:spares]:
            victim.kill()
        assert donor.lent_bytes() > 0
        assert_same(device.read(), data)
        assert drain.wait(60) == 0
    donor.kill()
    assert_same(device.read(), data)


@pytest.mark.parametrize("copies", [2, 3])
def test_a_drain_waits_rather_than_give_up_a_copy(start_cluster, start_device, copies):
    cluster = start_cluster(hosts=copies + 1, slab="1M")
    device = start_device(cluster[0], 4 * MIB, str(copies))
    data = device.fill()
    *others, last = cluster[1:]
    for donor in others:
        donor.command("drain")  # The local disk takes over a copy, but can't be the only one.
    for option in ("--timeout=1", "--idle=1"):
        refusal = last.command("drain", option, check=False)
        assert refusal.returncode == 1 and "lend more on other hosts" in refusal.stderr
    assert last.lent_bytes() >= device.size

    with start_drain(last) as drain:
        drain.stderr.readline()
        last.lend("64M")
        assert drain.wait(10) == 1 and "called off" in drain.stderr.read()
    cluster[1].lend("64M")
    last.command("drain")
    assert_same(device.read(), data)


def test_donors_that_all_drain_at_once_and_then_stop_lose_nothing(start_cluster, start_device):
    """As when a whole fleet's services are stopped together, each after a drain with a timeout."""
    cluster = start_cluster(hosts=3, slab="1M")
    device = start_device(cluster[0], 8 * MIB)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    with start_drain(cluster[1]) as first, start_drain(cluster[2]) as second:
        for drain in (first, second):
            drain.stderr.readline()
        device.process.send_signal(signal.SIGCONT)
        assert (first.wait(30), second.wait(30)) == (0, 0)
    for donor in cluster[1:]:
        stop_and_start(donor)
        assert "stopping, with nothing lent" in donor.log.read_text()
    assert_same(device.read(), data)


@pytest.mark.swap
def test_a_job_may_start_while_its_agent_restarts(start_cluster):
    host = start_cluster(hosts=1)[0]
    host.kill()
    with Container(host, 32 * MIB, ["true"]) as container:
        time.sleep(0.2)
        host.restart()
        assert container.finish().status == 0


def restart_after_a_drain(cluster, host):
    with start_drain(host) as drain:
        while drain.poll() is None:
            assert harm_in(cluster) == []
    assert drain.returncode == 0
    stop_and_start(host)
    assert harm_in(cluster) == []


def restart_and_wait_for_repair(cluster, host):
    enrolled = {entry["pid"] for entry in host.status()["borrowers"]}
    stop_and_start(host)

    def all_are_back():
        present = {entry["pid"] for entry in host.status()["borrowers"]}
        return not any(map(process.state, enrolled - present))

    wait_until(all_are_back, "its borrowers have found the new agent")
    wait_until(lambda: not harm_in(cluster), "everything is repaired")


def repeat_program(host, name):
    """A Repeat of a real program 20% over its limit, which must give its unconstrained output."""
    command = WORKLOADS[name].command(seed=7, percent=8)
    reference = run_reference(command)

    def run():
        with Container(host, reference.limit(1.2), command) as container:
            outcome = container.finish()
        assert (outcome.status, outcome.output) == (0, reference.output), outcome.log

    return Repeat(run)


def spills_beside_the_puppet(host):
    return any(each["swapped_bytes"] for each in host.status()["containers"] if each["name"] != "puppet")


@pytest.mark.swap
@pytest.mark.parametrize("restart, program", [(restart_after_a_drain, "redis"),
                                              (restart_and_wait_for_repair, "sqlite")])
def test_a_rolling_restart_loses_nothing(start_cluster, start_device, start_puppet, verified_traffic,
                                         restart, program):
    cluster = start_cluster(hosts=5, lend="1G", slab="4M")
    device = start_device(cluster[0], 32 * MIB)
    data = device.fill()
    _, puppet = start_puppet(cluster[1])
    paging = Repeat(lambda: puppet.do("check", "write"))
    with repeat_program(cluster[1], program), verified_traffic(device), paging:
        for host in cluster.hosts:
            wait_until(lambda: spills_beside_the_puppet(cluster[1]), f"{program} spills", 120)
            restart(cluster, host)
    puppet.do("check")
    assert_same(device.read()[REWRITTEN:], data[REWRITTEN:])


@pytest.mark.parametrize("borrower", ["runs", "is paused", "has a new agent"])
def test_a_quick_restart_never_shows_as_whole_protection(start_cluster, start_device, borrower):
    """The borrower sleeps through the restart, so that no connection is ever refused."""
    cluster = start_cluster(hosts=3, slab="1M")
    device = start_device(cluster[0], 4 * MIB)
    device.fill()
    assert device.status()["degraded_bytes"] == 0
    device.process.send_signal(signal.SIGSTOP)
    cluster[1].restart()
    cluster[1].pause()
    if borrower == "has a new agent":
        cluster[0].kill()
    if borrower != "is paused":
        device.process.send_signal(signal.SIGCONT)
    if borrower == "has a new agent":
        cluster[0].restart()
    shown = cluster[0].status()["borrowers"]
    device.process.send_signal(signal.SIGCONT)
    assert [entry["degraded_bytes"] for entry in shown] == [4 * MIB]


def test_a_donor_of_another_version_is_named_and_passed_over(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="1M")
    status = cluster[2].status()
    ip, port = status["listen"].split(":")
    cluster[2].kill()
    with socket.create_server((ip, int(port))) as newer:
        device = start_device(cluster[0], 4 * MIB)
        with Repeat(device.fill):
            newer.settimeout(30)
            connection, _ = newer.accept()
            connection.sendall(struct.pack("<8sI16x", b"spillway", status["protocol"] + 1))
            assert connection.recv(1) == b"", "the borrower went on with the handshake"
    assert (f"{status['listen']} is unusable: it speaks version {status['protocol'] + 1} of the "
            f"protocol and this host version {status['protocol']}") in device.log.read_text()
    assert device.status()["failed_handshakes"] == 1


def set_secrets(cluster, hosts, *secrets):
    (cluster.directory / "secret").write_text("\n".join(secrets))
    for host in hosts:
        host.command("reload")


@pytest.mark.swap
def test_the_secret_is_rotated_under_paged_programs(start_cluster, start_device, start_puppet,
                                                    verified_traffic):
    cluster = start_cluster(hosts=5, slab="4M")
    old, new = (cluster.directory / "secret").read_text().strip(), os.urandom(32).hex()
    [old_print] = cluster[0].status()["secrets"]
    device = start_device(cluster[1], 16 * MIB)
    data = device.fill()
    _, puppet = start_puppet(cluster[0])
    with verified_traffic(device), Repeat(lambda: puppet.do("check", "write")) as paging:
        for secrets in [(old, new), (new, old), (new,)]:
            for some in (cluster[:2], cluster[2:]):  # The hosts disagree for a while.
                set_secrets(cluster, some, *secrets)
                paging.wait_for_a_round()
        [[new_print]] = {tuple(host.status()["secrets"]) for host in cluster.hosts}
        assert new_print != old_print
        for host in cluster[2:]:  # No connection from before is left after this.
            restart_after_a_drain(cluster, host)
    puppet.do("check")
    assert_same(device.read()[REWRITTEN:], data[REWRITTEN:])
    assert cluster[0].borrowed("failed_handshakes") == device.status()["failed_handshakes"] == 0


def test_a_host_that_missed_a_rotation_is_shut_out_told_so_and_recovers(start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="1M")
    device = start_device(cluster[0], 4 * MIB)
    data = device.fill()
    new = os.urandom(32).hex()
    set_secrets(cluster, cluster[1:], new)
    assert not any(tenant["connected"] for tenant in cluster[1].status()["tenants"])
    wait_until(lambda: "is the cluster secret the same" in device.log.read_text(), "it is told")
    assert "does not know the cluster secret" in cluster[1].log.read_text()
    set_secrets(cluster, cluster[:1], new)
    assert_same(device.read(), data)


@pytest.mark.parametrize("form", ["{new}\n#{old}\n", "# {old}\n{new}", "{new} #{old}",
                                  "\ufeff#{old}\r\n{new}  # not {old}\r\n"])
def test_a_secret_that_is_commented_out_is_none(start_cluster, form):
    cluster = start_cluster(hosts=1)
    old, new = os.urandom(32).hex(), os.urandom(32).hex()
    set_secrets(cluster, cluster.hosts, new)
    only_the_new = cluster[0].status()["secrets"]
    set_secrets(cluster, cluster.hosts, form.format(old=old, new=new))
    assert cluster[0].status()["secrets"] == only_the_new


def test_reload_reports_a_bad_file_and_a_borrower_that_missed_it(start_cluster, start_device):
    cluster = start_cluster(hosts=1)
    secrets = cluster[0].status()["secrets"]
    device = start_device(cluster[0], MIB)
    device.process.send_signal(signal.SIGSTOP)
    unconfirmed = cluster[0].command("reload", check=False)
    device.process.send_signal(signal.SIGCONT)
    assert unconfirmed.returncode == 1 and f"process {device.process.pid}" in unconfirmed.stderr
    (cluster.directory / "secret").write_text("short")
    refused = cluster[0].command("reload", check=False)
    assert refused.returncode == 1 and "at least 16" in refused.stderr
    assert cluster[0].status()["secrets"] == secrets


def test_reload_names_the_changes_that_need_a_restart(start_cluster):
    (host,) = start_cluster(hosts=1, repair_rate="2G").hosts
    original = host.config.read_text()
    host.configure(lend="1G", repair_rate=None, total_multiple=3, peers=[])
    for _ in range(2):
        assert "restart of the agent: lend, repair_rate, total_multiple." in host.command("reload").stdout
    assert "lend, repair_rate, total_multiple" in host.command("status").stdout
    host.config.write_text("# Only a comment is new.\n" + original)
    assert "restart" not in host.command("reload").stdout
