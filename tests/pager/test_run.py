"""`spillway run` as a command: what passes through it, what it reports and what it refuses."""

import os
import pty
import re
import signal
import subprocess
import time

import pytest

from harness import MIB, SPILLWAY, process, wait_until
from harness.puppet import PROGRAMS, PUPPET, Puppet

NOBODY = 65534


def run_command(socket, *command):
    return [SPILLWAY, "run", "--agent", socket, "--memory", "64M", "--", *command]


def test_streams_and_exit_status_pass_through(cluster):
    data = os.urandom(MIB)
    result = subprocess.run(run_command(cluster[0].socket, "sh", "-c", "cat; echo oh >&2; exit 7"),
                            input=data, capture_output=True)
    assert (result.returncode, result.stdout, result.stderr) == (7, data, b"oh\n")


@pytest.mark.parametrize("probe", [
    ["env"], ["pwd"], ["ls", "/proc/self/fd"], ["cat", "/proc/self/limits"],
    ["grep", "-E", "^(SigBlk|SigIgn|Umask|Cpus_allowed|NoNewPrivs)", "/proc/self/status"],
    ["cat", "/proc/self/oom_score_adj"], ["nice"],
], ids=lambda probe: probe[-1])
def test_the_command_starts_as_it_would_alone(cluster, probe):
    alone = subprocess.check_output(probe)
    assert subprocess.check_output(run_command(cluster[0].socket, *probe)) == alone


@pytest.mark.parametrize("name", ["HUP", "INT", "QUIT", "TERM", "USR1", "USR2"])
def test_signals_pass_through(contain, name):
    script = (f"import signal, sys, time; signal.signal(signal.SIG{name}, lambda *_: sys.exit(42)); "
              "print(flush=True)\nwhile True: time.sleep(0.01)")  # pause() could begin just too late.
    container = contain(64 * MIB, "/usr/bin/python3", "-c", script)
    container.pager.stdout.readline()
    container.pager.send_signal(signal.Signals[f"SIG{name}"])
    assert container.finish(seconds=10).status == 42


def test_death_by_signal_passes_through(spilling):
    container, _ = spilling
    container.pager.terminate()
    assert container.pager.wait(timeout=10) in (128 + signal.SIGTERM, -signal.SIGTERM)


def test_the_command_has_the_terminal_and_gets_ctrl_c_once(cluster, cleanup):
    script = ("import signal, time; signal.signal(signal.SIGINT, lambda *_: print('interrupted')); "
              "print('read', input()); time.sleep(1); print('done')")
    terminal, far_end = pty.openpty()
    screen = cleanup.enter_context(open(terminal, errors="replace"))
    command = run_command(cluster[0].socket, "/usr/bin/python3", "-c", script)
    pager = subprocess.Popen(["setsid", "--ctty", *command], stdin=far_end, stdout=far_end)
    cleanup.callback(os.close, far_end)
    cleanup.callback(pager.kill)
    os.write(terminal, b"hello\n")
    assert [screen.readline().strip() for _ in range(2)] == ["hello", "read hello"]
    os.write(terminal, b"\x03")
    shown = screen.readline() + screen.readline()  # A terminal signals first, and then echoes.
    assert shown.count("^C") == 1 and shown.replace("^C", "").split() == ["interrupted", "done"]
    assert pager.wait(timeout=10) == 0


def test_the_report_adds_up(spilling):
    container, puppet = spilling
    puppet.do("check")
    report = container.finish().report
    waits = report["fault_wait_us"]
    assert (report["exit_status"], report["limit_bytes"]) == (0, 64 * MIB)
    assert min(report[f"{name}_bytes"] for name in ("paged_out", "paged_in", "peak_remote")) \
        >= 64 * MIB
    assert report["faults"] > 0
    assert 0 < waits["p50"] <= waits["p99"] <= waits["p999"] <= waits["max"]
    assert min(report[f"{name}_seconds"] for name in ("wall", "pager_cpu", "job_cpu")) > 0


BURN_A_SECOND = "/usr/bin/python3 -c 'import time\nwhile time.process_time() < 1: pass'"


@pytest.mark.parametrize("script, seconds", [
    (BURN_A_SECOND, 1), (f"({BURN_A_SECOND} &)", 1), (f"({BURN_A_SECOND} &); {BURN_A_SECOND}", 2),
], ids=["waited for", "orphaned", "one of each"])
def test_the_report_counts_the_processor_time_of_every_process_once(contain, script, seconds):
    report = contain(64 * MIB, "sh", "-c", script).finish().report
    assert seconds - 0.1 < report["job_cpu_seconds"] < seconds + 0.9


def test_a_name_cannot_steer_the_terminal_of_who_asks_for_the_status(cluster, contain):
    contain("64Mi", PUPPET, options=["--name", "a\x1b[2Jb"])
    wait_until(lambda: cluster[0].status()["borrowers"], "it has enrolled")
    assert " a?[2Jb " in cluster[0].command("status").stdout


def test_the_name_and_the_limits_reach_the_volume(cluster, contain):
    container = contain("64Mi", PUPPET, options=[
        "--name", "nightly", "--borrow-limit", "16Mi", "--disk-limit", "0.0078125G"])
    Puppet(container.pager).send("grow 128")
    wait_until(lambda: container.borrowed("waiting_for_room"), "it waits for room")
    assert [borrower["name"] for borrower in cluster[0].status()["borrowers"]] == ["nightly"]
    assert 0 < cluster.lent_bytes() <= 16 * MIB
    assert 0 < container.borrowed("disk_bytes") <= 8 * MIB


@pytest.mark.parametrize("words, advice", [
    (["--memory", "1G", "sort", "-S", "2G", "file"], "spillway run [OPTIONS] -- sort ..."),
    (["--memory", "1G", "status"], "spillway run [OPTIONS] -- status ..."),
    (["--memory", "1G", "git", "log", "--", "file"], "spillway run [OPTIONS] -- git ..."),
    (["sort"], "spillway run [OPTIONS] -- sort ..."),
    (["--memory", "1G"], "-- command is required"),
    (["--memroy", "1G", "--", "sort"], "'--memroy' was not expected")])
def test_misuse_is_explained(words, advice):
    result = subprocess.run([SPILLWAY, "run", *words], capture_output=True, text=True)
    assert result.returncode == 2 and advice in result.stderr, result.stderr


def test_only_a_run_that_paged_ends_with_a_summary_and_only_on_a_terminal(cluster):
    def command(mib):
        return run_command(cluster[0].socket, "sh", "-c", f"echo grow {mib} check | {PUPPET}")

    def shown(mib):
        terminal, far_end = pty.openpty()
        with open(terminal) as screen, open(far_end, "w") as stderr:
            subprocess.run(command(mib), stdout=subprocess.DEVNULL, stderr=stderr, check=True)
            print("end", file=stderr, flush=True)
            return list(iter(screen.readline, "end\n"))

    (line,) = shown(128)
    figures = re.fullmatch(r"spillway: paged out (.*) MiB and in (.*) MiB; in (.*) s, "
                           r"threads waited (.*) s in all for pages\n", line)
    assert figures and min(map(float, figures.groups()[:2])) >= 64, line
    assert shown(1) == []
    assert subprocess.run(command(128), capture_output=True, check=True).stderr == b""


def test_pagers_may_have_the_same_pid_in_different_namespaces(contain):
    as_first_process = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    containers = []
    for _ in range(2):
        containers.append(contain(64 * MIB, "sh", "-c", "echo begun; cat", wrapper=as_first_process))
        assert containers[-1].pager.stdout.readline() == "begun\n", containers[-1].log()
    assert [container.finish().status for container in containers] == [0, 0]


def test_a_missing_command_is_named(contain):
    outcome = contain(64 * MIB, "no-such-command").finish()
    assert outcome.status == 127
    assert "no-such-command" in outcome.log


def expect_refusal(socket, remedy, wrapper=()):
    result = subprocess.run([*wrapper, *run_command(socket, "echo", "started")], text=True,
                            capture_output=True, timeout=10)
    assert result.returncode != 0
    assert result.stdout == ""
    assert re.search(remedy, result.stderr), result.stderr


def test_a_missing_agent_is_reported_first(tmp_path):
    expect_refusal(tmp_path / "agent.sock", remedy="spillway (agent|cluster up)")


def test_a_missing_privilege_is_reported_first(cluster):
    # The one capability lets it reach the program, wherever that was built.
    as_nobody = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups",
                 "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    expect_refusal(cluster[0].socket, remedy="root|sudo", wrapper=as_nobody)


def test_a_missing_kernel_feature_is_reported_first(cluster):
    expect_refusal(cluster[0].socket, remedy=r"Linux 6\.18", wrapper=[PROGRAMS / "old_kernel"])


def test_a_job_that_is_suspended_in_the_middle_of_a_fork_resumes(spilling):
    container, puppet = spilling
    container.pager.send_signal(signal.SIGSTOP)  # So that the first fork is still under way.
    wait_until(lambda: process.state(container.pager.pid) == "T", "the pager is stopped")
    puppet.do("churn")
    for number in (signal.SIGSTOP, signal.SIGCONT):
        time.sleep(0.2)
        os.killpg(container.pager.pid, number)
    children = set()
    wait_until(lambda: children.update(puppet.cgroup.pids()) or len(children) > 4, "it forks on", 10)


def test_a_later_run_removes_the_cgroup_of_one_that_was_killed_with_its_watchdog(cluster, contain, cleanup):
    killed = contain(64 * MIB, PUPPET)
    puppet = Puppet(killed.pager)
    cleanup.callback(puppet.cgroup.remove)
    (record,) = cluster[0].directory.glob("*.pagers/*")
    record.unlink()  # Or else the agent might be first.
    (watchdog,) = set(process.children(killed.pager.pid)) - {puppet.pid}
    os.kill(watchdog, signal.SIGKILL)
    wait_until(lambda: not process.state(watchdog), "the watchdog has died")
    killed.pager.kill()
    killed.finish()
    wait_until(lambda: not process.state(puppet.pid), "the puppet has ended")

    assert contain(64 * MIB, "true").finish().status == 0
    assert not puppet.cgroup.path.exists()
