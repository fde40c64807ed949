"""Paged containers, on this machine's own kernel and cgroup version."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import V2, Cgroup
from harness.checks import KnownFailure, known_failure_if
from harness.container import Container
from harness.process import children, state
from harness.puppet import PUPPET, Puppet

pytestmark = pytest.mark.swap

LIMIT, TOTAL = 64 * MIB, 192 * MIB
KILLED = 128 + signal.SIGKILL
SHOWN_LIMIT = "/sys/fs/cgroup/" + ("memory.max" if V2 else "memory/memory.limit_in_bytes")
SETTINGS = ("memory.oom_control", "memory.swappiness", "memory.memsw.limit_in_bytes", "memory.high",
            "memory.swap.max", "memory.swap.high", "memory.zswap.max")


@pytest.fixture
def run(cluster, cleanup):
    def start(*options, command=(PUPPET,), limit=LIMIT):
        return cleanup.enter_context(Container(cluster[0], limit, command, options=options))

    return start


def limit_of(cgroup):
    return int(cgroup.limit_file.read_text())


def settings_of(cgroup):
    return {name: (cgroup.path / name).read_text() for name in SETTINGS if (cgroup.path / name).exists()}


def status_of(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {words[0].rstrip(":"): words[1] for words in map(str.split, lines) if len(words) > 1}


def swapped(pid):
    return int(status_of(pid)["VmSwap"]) * 1024


def reconfigure(host, **settings):
    host.configure(**settings)
    host.restart()


def test_run_pages_every_kind_of_memory_with_nothing_inside_the_container(cluster, run):
    container = run("--name", "job")
    puppet = Puppet(container.process)
    puppet.do("grow 96", "share 32", "memfd 32", "load 32", "check", "write", "wander", "check")
    assert puppet.cgroup.peak_bytes() <= limit_of(puppet.cgroup) == LIMIT
    theirs, ours = status_of(puppet.pid), status_of("self")
    assert (theirs["Threads"], theirs["TracerPid"]) == ("1", "0")
    assert theirs["Seccomp_filters"] == ours["Seccomp_filters"]

    (listed,) = cluster[0].status()["containers"]
    assert (listed["name"], listed["pid"], listed["limit_bytes"]) == ("job", puppet.pid, LIMIT)
    assert listed["swapped_bytes"] >= 120 * MIB
    assert "spilling" in cluster[0].command("status").stdout
    assert f'spillway_container_swapped_bytes{{cgroup_id="{listed["cgroup_id"]}",name="job"}}' in cluster[0].metrics()

    outcome = container.finish()
    report = outcome.report
    assert outcome.status == report["exit_status"] == 0
    assert report["paged_out_bytes"] > report["paged_in_bytes"] > 128 * MIB and report["faults"] > 0
    assert report["peak_total_bytes"] == pytest.approx(192 * MIB, rel=0.1)
    assert not puppet.cgroup.path.exists()
    wait_until(lambda: not cluster[0].status()["containers"], "it is no longer listed")


def test_run_shows_the_total_and_kills_past_it(run):
    container = run("--total", TOTAL)
    puppet = Puppet(container.process)
    puppet.do("grow 184", "check", "write", "check")
    assert int(Path(f"/proc/{puppet.pid}/root{SHOWN_LIMIT}").read_text()) == TOTAL
    puppet.send("grow 24")
    container.process.wait(5)
    outcome = container.finish()
    assert outcome.status == outcome.report["exit_status"] == KILLED
    assert outcome.report["killed_past_total"] and "its total is 192.0 MiB" in outcome.log


def test_locked_memory_past_the_limit_ends_in_a_kill_and_not_a_hang(run):
    script = "import ctypes; assert ctypes.CDLL(None).mlockall(7) == 0; held = b'x' * (128 << 20)"
    outcome = run(command=(sys.executable, "-c", script)).finish(seconds=30)
    assert outcome.status == KILLED and "cannot be paged" in outcome.log


def test_a_container_that_fits_pages_nothing_and_costs_no_thread_or_process(cluster, start_under_runc):
    def tasks():
        return len(os.listdir(f"/proc/{cluster[0].pid}/task")), children(cluster[0].pid)

    start_under_runc(LIMIT).puppet().do("grow 1")  # The host's swap is now on.
    before = tasks()
    for _ in range(3):
        container = start_under_runc(LIMIT)
        puppet = container.puppet()
        for step in ("grow 56", "check", "write", "check"):
            puppet.do(step)
            assert container.cgroup.swap_bytes() == 0  # The host's figures count others' pages too.
    assert tasks() == before
    assert [each["paged_out_bytes"] for each in cluster[0].status()["containers"]] == [0] * 4


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1062: at the lowest swappiness that can swap at all, the kernel takes a few pages")
def test_a_container_that_fits_pages_nothing_while_it_scans_a_file(cluster, run, tmp_path):
    with (tmp_path / "sparse").open("w") as file:
        file.truncate(512 * MIB)
    script = ("import sys; held = b'x' * (160 << 20); piece = bytearray(1 << 20)\n"
              "for _ in range(3):\n  file = open(sys.argv[1], 'rb', 0)\n  while file.readinto(piece): pass")
    outcome = run(command=(sys.executable, "-c", script, file.name), limit=256 * MIB).finish()
    assert outcome.status == 0 and outcome.report["peak_remote_bytes"] < 80 * MIB  # Half of what it holds.
    known_failure_if(cluster[0].status()["totals"]["pages_out"] != 0)


def test_only_what_the_host_gives_may_be_asked_for(cluster, run):
    reconfigure(cluster[0], borrow_limit="1G", disk_limit="1G")
    for options, reason in [(("--protection", "3"), "survives fewer failures"),
                            (("--protection", "4+2"), "survives fewer failures"),
                            (("--borrow-limit", "2G"), "`borrow_limit` of 1.0 GiB"),
                            (("--disk-limit", "2G"), "`disk_limit` of 1.0 GiB")]:
        outcome = run(*options, command=("echo", "ran")).finish()
        assert (outcome.status, outcome.output) == (1, "") and reason in outcome.log
    allowed = ("--protection", "2+1", "--borrow-limit", "1G")
    assert run(*allowed, command=("sh", "-c", "exit 7")).finish().status == 7


def test_a_job_is_killed_when_its_own_limits_on_borrowing_and_disk_are_used_up(run):
    """At two copies, they hold 32 MiB of pages."""
    container = run("--borrow-limit", "32M", "--disk-limit", "16M")
    puppet = Puppet(container.process)
    puppet.do("grow 88", "check")
    puppet.send("grow 32")
    container.process.wait(5)
    outcome = container.finish()
    assert outcome.status == KILLED and outcome.report["killed_past_total"]


@pytest.mark.parametrize("trouble", ["full", "paused"])
def test_faults_and_system_calls_wait_for_donors_that_take_no_pages(cluster, run, trouble):
    reconfigure(cluster[0], disk_limit=0, lend=0)
    crowd = ('echo; read _; for i in 1 2 3 4 5 6; do echo grow 8 load 8 check | "$0" & jobs="$jobs $!"; done\n'
             'for job in $jobs; do wait $job || exit; done')
    container = run(command=("sh", "-c", crowd, PUPPET), limit=32 * MIB)
    container.process.stdout.readline()
    for donor in cluster[1:]:
        donor.lend(0) if trouble == "full" else donor.pause()
    print(file=container.process.stdin, flush=True)
    time.sleep(4)
    assert container.running and len(container.members()) > 1, container.log()
    for donor in cluster[1:]:
        donor.lend("1G") if trouble == "full" else donor.resume()
    outcome = container.finish()
    assert (outcome.status, outcome.output.count("ok")) == (0, 18), outcome.log


def test_a_job_runs_on_without_the_agent_and_the_next_agent_takes_it_on(cluster, run):
    container = run("--total", TOTAL)
    puppet = Puppet(container.process)
    cluster[0].pause()
    puppet.do("grow 128", "check", "write")
    cluster[0].resume()
    for _ in range(5):
        puppet.send("write")
        time.sleep(0.03)  # The policy is now at work.
        cluster[0].kill()
        assert container.process.stdout.readline() == "ok\n" and limit_of(puppet.cgroup) == LIMIT
        puppet.do("check")
        cluster[0].restart(keep_slabs=True)
        wait_until(lambda: cluster[0].status()["containers"], "the agent has taken it on again")
    puppet.send("grow 96")
    assert container.process.wait(10) == KILLED


def test_killing_run_ends_its_job_and_removes_the_cgroup(run):
    container = run()
    puppet = Puppet(container.process)
    puppet.do("grow 96")
    container.process.kill()
    wait_until(lambda: not puppet.cgroup.path.exists(), "the cgroup has gone", seconds=10)
    assert state(puppet.pid) is None


def test_a_later_run_removes_the_cgroup_of_one_that_was_killed_while_the_agent_was_away(cluster, contain, cleanup):
    killed = contain(64 * MIB, PUPPET)
    puppet = Puppet(killed.process)
    cleanup.callback(puppet.cgroup.remove)
    cluster[0].kill()
    killed.process.kill()
    killed.finish()
    wait_until(lambda: not state(puppet.pid), "the puppet has ended")
    cluster[0].restart()
    assert contain(64 * MIB, "true").finish().status == 0
    wait_until(lambda: not puppet.cgroup.path.exists(), "the cgroup has gone")


def test_attach_lets_go_once_the_container_fits(cluster, cleanup, start_process):
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT))
    puppet, before = Puppet(start_process(cgroup.wrap([PUPPET]))), settings_of(cgroup)
    attach = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path],
        stderr=subprocess.PIPE, text=True))
    cleanup.callback(attach.kill)
    assert "attached" in attach.stderr.readline()
    puppet.do("share 32", "memfd 32", "grow 96")
    attach.terminate()
    assert "does not fit" in attach.stderr.readline()
    puppet.do("check")

    cgroup.limit_file.write_text(str(4 * LIMIT))
    attach.terminate()
    assert attach.wait(30) == 0
    assert (puppet.bytes_out(), settings_of(cgroup), limit_of(cgroup)) == (0, before, 4 * LIMIT)
    puppet.do("check")


@pytest.mark.alone
def test_a_local_loan_spares_paging_and_comes_back_in_time(cluster, run):
    reconfigure(cluster[0], lend_locally="256M", loan_return_rate="1G")
    container = run()
    puppet = Puppet(container.process)
    wait_until(lambda: limit_of(puppet.cgroup) == LIMIT + 256 * MIB, "it has its loan")
    puppet.do("grow 256", "check")
    assert swapped(puppet.pid) == 0
    cluster[0].restart()
    wait_until(lambda: cluster[0].status()["local_used_bytes"] >= 128 * MIB, "the next agent knows the loan")

    puppet.do("churn")
    start = time.monotonic()
    cluster[0].reclaim()
    assert limit_of(puppet.cgroup) == LIMIT and time.monotonic() - start < 2
    assert container.running and cluster[0].status()["local_lent_bytes"] == 0
    container.process.terminate()
    assert container.finish().report["peak_local_loan_bytes"] >= 192 * MIB
