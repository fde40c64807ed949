"""A host lends idle memory to its own containers, and has it back within 2 s."""

import contextlib
import os
import select
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from harness import GIB, MIB, SPILLWAY, machine_swap, process, wait_until
from harness.cgroup import MOUNT, V2, Cgroup
from harness.puppet import PUPPET, Puppet
from harness.throttle import throttled

pytestmark = pytest.mark.swap

LIMIT = 128 * MIB
DEADLINE = 2


@pytest.fixture
def host(cluster):
    """How much it lends does not depend on what else keeps the machine's disk busy."""
    cluster[0].configure(lend_locally="1G", loan_return_rate="560M")
    cluster[0].restart()
    return cluster[0]


def measure_the_disk(host, **settings):
    host.configure(loan_return_rate=None, **settings)
    host.restart()


def has_measured(host):
    return "local loans can come back at" in host.log.read_text()


def limit_of(puppet):
    return int(puppet.cgroup.limit_file.read_text())


def grow_on_loan(puppet, mebibytes):
    puppet.do("grow 80")
    wait_until(lambda: limit_of(puppet) > LIMIT, "it has a loan")
    puppet.do(f"grow {mebibytes - 80}", "check")
    return puppet


@pytest.fixture
def borrow(host, contain):
    def start(mebibytes, *options):
        container = contain(LIMIT, PUPPET, options=options)
        return container, grow_on_loan(Puppet(container.process), mebibytes)

    return start


def seconds_to_reclaim(host):
    began = time.monotonic()
    host.reclaim()
    return time.monotonic() - began


def test_a_loan_spares_the_faults_and_shows(host, borrow):
    container, puppet = borrow(256, "--total", "384M")
    assert (puppet.bytes_out(), limit_of(puppet)) == (0, 384 * MIB)
    wait_until(lambda: host.status()["local_used_bytes"] >= 128 * MIB, "the status shows it")
    assert container.status()["loan_bytes"] == 256 * MIB
    assert f"spillway_host_local_lent_bytes {256 * MIB}\n" in host.metrics()
    report = container.finish().report
    assert report["paged_out_bytes"] == 0 and report["peak_local_loan_bytes"] >= 128 * MIB
    wait_until(lambda: host.status()["local_lent_bytes"] == 0, "the loan has ended")


@pytest.mark.alone
@pytest.mark.parametrize("trouble", ["none", "full pool", "dying donor", "silent donors"])
def test_a_loan_is_back_in_time_under_load(cluster, host, contain, trouble):
    measure_the_disk(host)
    puppet = Puppet(contain(LIMIT, PUPPET).process)
    puppet.do("grow 80")
    # With less, pages would be on the donors before the trouble, and wait for the silent ones.
    wait_until(lambda: limit_of(puppet) > LIMIT and host.status()["local_offer_bytes"] >= 256 * MIB,
               "the disk is quick enough for the whole loan")
    puppet.do("grow 176", "check")
    assert limit_of(puppet) > 256 * MIB
    for donor in cluster[1:] if trouble == "full pool" else []:
        donor.lend(0)
    for donor in cluster[1:] if trouble == "silent donors" else []:
        donor.pause()
    puppet.send("write check " * 3)
    if trouble == "dying donor":
        subprocess.Popen(["sh", "-c", f"sleep 0.05; kill -9 {cluster[1].pid}"])
    assert seconds_to_reclaim(host) < DEADLINE
    assert limit_of(puppet) == LIMIT
    assert [puppet.ask("") for _ in range(6)] == ["ok"] * 6
    assert host.status()["local_lent_bytes"] == 0
    host.lend("1G")
    wait_until(lambda: limit_of(puppet) > 256 * MIB, "it has a loan again")


@pytest.mark.alone
@pytest.mark.parametrize("trouble", ["dying donor", "silent donors"])
def test_a_loan_is_back_in_time_though_faults_wait_for_pages_on_donors(cluster, host, borrow, trouble):
    measure_the_disk(host, lend_locally="256M")
    container, puppet = borrow(448)
    assert puppet.bytes_out() >= 64 * MIB and container.wait_until_borrowed(64 * MIB)
    wait_until(lambda: puppet.ask("check") == "ok" and host.status()["local_used_bytes"] >= 32 * MIB,
               "it uses a loan")
    silent = cluster[1:] if trouble == "silent donors" else []
    for donor in silent:
        donor.pause()
    puppet.send("write check " * 3)
    if trouble == "dying donor":
        subprocess.Popen(["sh", "-c", f"sleep 0.05; kill -9 {cluster[1].pid}"])
    assert seconds_to_reclaim(host) < DEADLINE
    assert limit_of(puppet) == LIMIT
    for donor in silent:
        donor.resume()
    assert [puppet.ask("") for _ in range(6)] == ["ok"] * 6
    assert host.status()["local_lent_bytes"] == 0


@pytest.mark.alone
def test_all_that_a_slow_disk_allows_is_back_in_time_with_no_donor(cleanup, cluster, host, contain):
    rate = 160 * MIB
    measure_the_disk(host)
    for donor in cluster[1:]:
        donor.lend(0)
    puppets = [Puppet(contain(LIMIT, PUPPET).process) for _ in range(2)]
    cleanup.enter_context(throttled([host.pid, machine_swap.server_pid()], host.directory, rate))
    for puppet in puppets:
        puppet.do("grow 80")
    # The agent may have measured the disk before it was slowed, and has to notice.
    wait_until(lambda: 0 < host.status()["local_return_bytes_per_second"] < 1.5 * rate, "the agent knows the disk")

    def have_all_that_is_offered():
        status = host.status()
        offer = status["local_offer_bytes"]
        return max(rate // 2, 0.9 * offer) < status["local_lent_bytes"] <= offer

    wait_until(have_all_that_is_offered, "they have all that the agent will lend")
    for puppet in puppets:
        puppet.do(f"grow {limit_of(puppet) // MIB - 96}")
        puppet.send("write check")
    assert seconds_to_reclaim(host) < DEADLINE
    assert all(limit_of(puppet) == LIMIT for puppet in puppets)
    assert all(puppet.ask("") == "ok" for puppet in puppets for _ in range(2))


def test_loans_shrink_when_the_disk_turns_slow(host, contain):
    measure_the_disk(host)
    puppet = Puppet(contain(LIMIT, PUPPET).process)
    wait_until(lambda: has_measured(host), "the agent knows the disk")
    with throttled([host.pid], host.directory, 8 * MIB):
        grow_on_loan(puppet, 96)
        wait_until(lambda: limit_of(puppet) < LIMIT + 20 * MIB, "the agent has noticed")


@pytest.mark.parametrize("rate", [None, "560M"])
def test_a_host_without_a_disk_makes_no_loans(host, contain, rate):
    host.configure(loan_return_rate=rate, disk_limit=0)
    host.restart()
    container = contain(LIMIT, PUPPET)
    puppet = Puppet(container.process)
    puppet.do("grow 80")
    wait_until(lambda: container.status().get("loan_wanted_bytes"), "it has asked")
    wait_until(lambda: "making no local loans" in host.log.read_text(), "the agent says why")
    assert (host.status()["local_offer_bytes"], limit_of(puppet)) == (0, LIMIT)


def test_loans_are_called_when_the_disk_fills(cleanup, host, borrow):
    disk = host.directory / "small"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", disk], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
    measure_the_disk(host, disk_directory=str(disk))
    _, puppet = borrow(128)
    wait_until(lambda: has_measured(host), "the agent knows the disk")
    assert "Page-outs will wait" not in host.log.read_text(), "measuring has filled the disk"
    fill = ["fallocate", "--length=122M", disk / "filler"]
    wait_until(lambda: subprocess.call(fill) == 0, "no probe is in the way")
    wait_until(lambda: limit_of(puppet) == LIMIT, "the loan is back", 5)
    puppet.do("check")


def test_containers_share_equally(host, borrow):
    host.configure(lend_locally="192M")
    host.restart()
    _, first = borrow(256)
    assert limit_of(first) == LIMIT + 192 * MIB
    _, second = borrow(256)
    wait_until(lambda: limit_of(first) == limit_of(second) == LIMIT + 96 * MIB, "each has half")
    first.do("check")


def test_a_host_that_runs_short_calls_its_loans(cleanup, host, contain):
    machine = cleanup.enter_context(Cgroup.create(GIB))
    host.configure(watch_cgroup=str(machine.path), headroom="256M")
    host.restart(machine.wrap([]))
    container = contain(LIMIT, PUPPET, wrapper=machine.wrap([]))
    puppet = grow_on_loan(Puppet(container.process), 320)
    assert puppet.bytes_out() == 0
    grow = "held = b'x' * (520 << 20); print(flush=True); input()"
    with subprocess.Popen(machine.wrap([sys.executable, "-c", grow]), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as job:
        job.stdout.readline()
        wait_until(lambda: limit_of(puppet) < 192 * MIB, "the loan is called")
        job.communicate(b"\n")
    assert (job.returncode, machine.oom_kills()) == (0, 0)
    puppet.do("check")
    container.finish()


def test_no_loan_raises_an_owners_limit(cleanup, host, start_process, attach):
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT))
    puppet = Puppet(start_process(cgroup.wrap([PUPPET])))
    attach(cgroup)
    puppet.do("grow 80", "check", "grow 112", "check")
    assert puppet.bytes_out() >= 48 * MIB
    assert (limit_of(puppet), host.status()["local_lent_bytes"]) == (LIMIT, 0)


@pytest.mark.alone
def test_the_loan_of_a_stopped_job_is_back_in_time_and_the_job_stays_stopped(host, borrow):
    container, puppet = borrow(256)
    process.stop(container.process.pid, puppet.pid)
    assert seconds_to_reclaim(host) < DEADLINE and limit_of(puppet) == LIMIT
    assert process.state(puppet.pid) == process.state(container.process.pid) == "T"
    os.killpg(container.process.pid, signal.SIGCONT)
    puppet.do("check")


@contextlib.contextmanager
def pause_file_for(puppet):
    """The file by which a runtime would pause it, and the words that freeze and thaw."""
    if V2:
        yield puppet.cgroup.path / "cgroup.freeze", "1", "0"
        return
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own = MOUNT / "freezer" / next(line for line in lines if ":freezer:" in line).split(":/")[1]
    freezer = Path(tempfile.mkdtemp(prefix="harness-", dir=own))
    try:
        (freezer / "cgroup.procs").write_text(str(puppet.pid))
        yield freezer / "freezer.state", "FROZEN", "THAWED"
    finally:
        for pid in (freezer / "cgroup.procs").read_text().split():
            (own / "cgroup.procs").write_text(pid)
        freezer.rmdir()


@pytest.mark.alone
def test_a_paused_container_has_no_loan_to_be_late_with(host, contain):
    puppet = Puppet(contain(LIMIT, PUPPET).process)
    with pause_file_for(puppet) as (file, freeze, thaw):
        grow_on_loan(puppet, 256)
        file.write_text(freeze)
        try:
            time.sleep(1.5)
            assert seconds_to_reclaim(host) < DEADLINE and limit_of(puppet) == LIMIT
        finally:
            file.write_text(thaw)
    puppet.do("check")


@pytest.mark.parametrize("command", ["{}", "sh -c '{} </dev/tty &'"], ids=["command", "orphan"])
def test_fg_resumes_a_job_whose_loan_was_called(host, cleanup, command):
    master, terminal = os.openpty()
    cleanup.callback(os.close, master)
    shell = subprocess.Popen(["setsid", "--ctty", "bash", "--norc", "-i"], stdin=terminal, stdout=terminal,
                             stderr=terminal, env={**os.environ, "SPILLWAY_AGENT": str(host.socket)})
    os.close(terminal)
    cleanup.callback(shell.wait)
    cleanup.callback(shell.kill)

    def type_until(line, answer):
        os.write(master, line)
        seen = b""
        while answer not in seen:
            assert select.select([master], [], [], 30)[0], seen
            seen += os.read(master, 4096)

    type_until(b"echo $((6 * 7))\n", b"42")
    type_until(f"{SPILLWAY} run --memory {LIMIT} -- {command.format(PUPPET)}\n".encode(), b"\n")
    wait_until(lambda: os.tcgetpgrp(master) != shell.pid, "the job has the terminal")
    job = os.tcgetpgrp(master)
    for ending in signal.SIGCONT, signal.SIGTERM:
        cleanup.callback(os.killpg, job, ending)
    type_until(b"grow 256\n", b"ok\r\n")
    type_until(b"\x1a", b"Stopped")
    host.reclaim()
    os.write(master, b"fg\n")
    wait_until(lambda: os.tcgetpgrp(master) == job, "it has the terminal")
    type_until(b"check\n", b"ok\r\n")
