"""`spillway run` as a command: what passes through it, what it reports and what it refuses."""

import os
import pty
import re
import subprocess
import threading
import time

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.puppet import PUPPET, Puppet

pytestmark = [pytest.mark.swap, pytest.mark.shares_cluster]

NOBODY = 65534
BURN_A_SECOND = "/usr/bin/python3 -c 'import time\nwhile time.process_time() < 1: pass'"


def run_command(socket, *command):
    return [SPILLWAY, "run", "--agent", socket, "--memory", "64M", "--", *command]


def test_streams_and_exit_status_pass_through(cluster):
    data = os.urandom(MIB)
    result = subprocess.run(run_command(cluster[0].socket, "sh", "-c", "cat; echo oh >&2; exit 7"),
                            input=data, capture_output=True)
    assert (result.returncode, result.stdout, result.stderr) == (7, data, b"oh\n")


def test_the_command_starts_as_it_would_alone(cluster):
    for probe in (["env"], ["pwd"], ["ls", "/proc/self/fd"], ["cat", "/proc/self/limits"],
                  ["grep", "-E", "^(SigBlk|SigIgn|Umask|Cpus_allowed|NoNewPrivs)", "/proc/self/status"],
                  ["cat", "/proc/self/oom_score_adj"], ["nice"]):
        assert subprocess.check_output(run_command(cluster[0].socket, *probe)) == subprocess.check_output(probe), probe


def test_an_unprivileged_command_inherits_nothing_and_cannot_look_into_run(cluster, contain):
    snoop = 'ls /proc/self/fd; env; for file in mem fd/3 environ; do cat "/proc/$PPID/$file"; done'
    outcome = contain(48 * MIB, "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups",
                      "env", "LC_ALL=C", "sh", "-c", snoop).finish()
    assert [line for line in outcome.output.split() if line.isdigit()][:5] == ["0", "1", "2", "3"]
    assert outcome.log.count("Permission denied") == 3
    assert (cluster.directory / "secret").read_text().strip() not in outcome.output


def test_the_command_has_the_terminal_and_gets_ctrl_c_once(cluster, cleanup):
    script = ("import signal, time; signal.signal(signal.SIGINT, lambda *_: print('interrupted')); "
              "print('read', input()); time.sleep(1); print('done')")
    terminal, far_end = pty.openpty()
    screen = cleanup.enter_context(open(terminal, errors="replace"))
    command = run_command(cluster[0].socket, "/usr/bin/python3", "-c", script)
    run = subprocess.Popen(["setsid", "--ctty", *command], stdin=far_end, stdout=far_end)
    cleanup.callback(os.close, far_end)
    cleanup.callback(run.kill)
    os.write(terminal, b"hello\n")
    assert [screen.readline().strip() for _ in range(2)] == ["hello", "read hello"]
    os.write(terminal, b"\x03")
    shown = screen.readline() + screen.readline()  # A terminal signals first, and then echoes.
    assert shown.count("^C") == 1 and shown.replace("^C", "").split() == ["interrupted", "done"]
    assert run.wait(timeout=10) == 0


def test_the_report_adds_up(spilling):
    container, puppet = spilling
    puppet.do("check")
    report = container.finish().report
    assert (report["exit_status"], report["limit_bytes"]) == (0, 64 * MIB)
    assert min(report[f"{name}_bytes"] for name in ("paged_out", "paged_in", "peak_remote")) >= 56 * MIB
    assert min(report["faults"], report["wall_seconds"], report["job_cpu_seconds"]) > 0


def test_the_report_counts_the_processor_time_of_every_process_once(contain):
    waited_for, orphaned = BURN_A_SECOND, f"({BURN_A_SECOND} &)"
    jobs = [(contain(64 * MIB, "sh", "-c", script), seconds)
            for script, seconds in [(waited_for, 1), (orphaned, 1), (f"{orphaned}; {waited_for}", 2)]]
    for container, seconds in jobs:
        assert seconds - 0.1 < container.finish().report["job_cpu_seconds"] < seconds + 0.9


def test_a_name_cannot_steer_the_terminal_of_who_asks_for_the_status(cluster, contain):
    container = contain("64Mi", PUPPET, options=["--name", "a\x1b[2Jb"])
    wait_until(container.status, "it is listed")
    assert " a?[2Jb " in cluster[0].command("status").stdout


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
    figures = re.fullmatch(r"spillway: paged out (.*) MiB and in (.*) MiB, in .* s\n", line)
    assert figures and min(map(float, figures.groups())) >= 64, line
    assert shown(1) == []
    assert subprocess.run(command(128), capture_output=True, check=True).stderr == b""


def test_two_runs_may_have_the_same_pid_in_different_namespaces(contain):
    as_first_process = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    containers = []
    for _ in range(2):
        containers.append(contain(64 * MIB, "sh", "-c", "echo begun; cat", wrapper=as_first_process))
        assert containers[-1].process.stdout.readline() == "begun\n", containers[-1].log()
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


def test_a_child_that_has_left_the_cgroup_keeps_its_pages(contain, parent):
    container = contain(64 * MIB, "sh", "-c", f"exec 3<&0; {PUPPET} <&3 &")
    puppet = Puppet(container.process)
    puppet.do("grow 128")
    (parent.path / "cgroup.procs").write_text(str(puppet.pid))
    assert puppet.bytes_out() >= 48 * MIB
    time.sleep(1)  # The job's cgroup is now empty.
    puppet.do("check", "write", "check")


def test_the_cgroup_is_removed_though_the_jobs_memory_is_freed_late(contain, parent):
    """Bug 1440. The child that leaves stands for the memory of a dead process that the agent is advising."""
    container = contain(16 * MIB, "sh", "-c", f"exec 3<&0; {PUPPET} <&3 &")
    puppet = Puppet(container.process)
    puppet.do("grow 128")
    (parent.path / "cgroup.procs").write_text(str(puppet.pid))
    threading.Timer(0.5, container.process.stdin.close).start()
    assert container.process.wait(60) == 0
    assert not container.cgroup.path.exists()
