"""What is left of the userfaultfd pager: refusals of its settings, and service to one that still runs."""

import json
import os
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import MIB
from harness.cluster import Cluster
from harness.program import spillway

REMOVED = "the userfaultfd pager has been removed"

# As a pager of commit 2642cefe sent them to an agent that had been restarted, less some counters.
STATS = {"type": "stats", "degraded_bytes": 0, "disk_bytes": 0, "donors": 2, "fault_wait_ns": 299155579,
         "fault_waits": [13, 27, 230, 318, 111, 27, 31, 24, 2, 2, 1, 0, 0, 0, 0, 0, 0],
         "remote_bytes": 254394368, "stall_ns": 0, "stall_reason": "", "stalled_faults": 0,
         "stalled_holds": 0, "stored_bytes": 254394368, "waiting_for_room": False}
ENROLMENT = {"type": "enrolment", "closed": False, "container": "", "credential": list(range(32)),
             "donors": [], "lock_file": 0, "lock_offset": 0, "marker": "", "name": "puppet",
             "namespace": "", "own_namespace": "", "own_pid": 0, "own_start": 0, "pod": "",
             "protection": "2", "repairing": False}
LOAN = {"type": "loan", "loan_bytes": 0, "loan_used_bytes": 0, "loan_wanted_bytes": 436207616}
# It would take its own default for any of these that was missing.
TERMS_IT_APPLIES = {"host", "rack", "zone", "secrets", "candidates", "slab_size", "borrow_limit",
                    "disk_limit", "repair_after_ns", "read_deadline_ns", "refusal_grace_ns"}


@pytest.fixture(scope="module")
def host():
    with Cluster(hosts=1, lend="16M", slab="4M") as cluster:
        yield cluster[0]


@pytest.mark.parametrize("line, remedy", [
    ('engine = "userfaultfd"', REMOVED), ('pager_cpus = "0.5"', REMOVED),
    ("trust_io_uring = true", REMOVED), ("partial_cores = false", REMOVED),
    ('engine = "other"', 'expected "swap"'), ("write_behind = true", "Leave it out"),
    ("overtime_seconds = 0", "Leave it out"), ("disk_copy = false", "Leave it out"),
    ('disk_board = "board"', "`shared_disk = true`"), ('unsaved_floor = "1G"', "`unsaved_limit`")])
@pytest.mark.parametrize("options", [(), ("--check",)], ids=["start", "check"])
def test_a_removed_setting_is_refused_with_its_line_and_the_remedy(host, tmp_path, line, remedy, options):
    config = host.directory / f"{tmp_path.name}.toml"
    config.write_text(f"{line}\n{host.config.read_text()}")
    refusal = spillway("agent", "--config", config, *options, check=False)
    assert refusal.returncode == 1
    assert f"{config}:1: {line.split()[0]}: " in refusal.stderr and remedy in refusal.stderr


def test_valid_settings_can_be_checked_beside_the_agent_that_runs(host):
    config = host.directory / "swap.toml"
    config.write_text(f'engine = "swap"\n{host.config.read_text()}')
    assert spillway("agent", "--config", config, "--check").stderr == ""
    assert host.status()["host"] == host.name


@pytest.mark.parametrize("command, option", [
    *((command, option) for command in ("run", "attach")
      for option in ("--pager-cpus 0.5", "--pager-cpus=1", "--trust-io-uring", "--partial-cores")),
    ("run", "--trace file"), ("run", "--demand-only"), ("attach", "--first-process 1")])
def test_a_removed_option_is_refused_and_not_in_the_help(host, tmp_path, command, option):
    rest = ("--memory", "32M", "--", "echo", "ran") if command == "run" else ("--cgroup", tmp_path)
    refusal = host.command(command, *option.split(), *rest, check=False)
    name = option.replace("=", " ").split()[0]
    assert (refusal.returncode, refusal.stdout) == (2, "")
    assert f"{name}: {REMOVED}" in refusal.stderr
    assert name not in spillway(command, "--help").stdout


def test_a_pager_that_still_runs_is_served_but_lent_no_memory_of_its_host(start_cluster, cleanup):
    [host] = start_cluster(hosts=1, lend="16M", slab="4M", lend_locally="64M", loan_return_rate="1G").hosts
    connection = cleanup.enter_context(socket.socket(socket.AF_UNIX))
    connection.settimeout(60)
    connection.connect(str(host.socket))
    lines = cleanup.enter_context(connection.makefile())

    def send(*messages):
        connection.sendall("".join(json.dumps(message) + "\n" for message in messages).encode())

    def receive(kind):
        for message in map(json.loads, lines):
            assert message["type"] != "loan_grant"
            if message["type"] == kind:
                return message
        raise AssertionError(f"the agent hung up before it sent {kind}")

    send({"type": "borrow", "marker": ""}, STATS, ENROLMENT, LOAN)
    assert TERMS_IT_APPLIES <= receive("terms").keys()
    assert receive("repair_share")["bytes_per_second"] >= MIB
    with ThreadPoolExecutor() as pool:
        status = pool.submit(host.status)
        receive("stats_wanted")
        send(STATS)
    [pager] = status.result()["borrowers"]
    assert (pager["name"], pager["pid"], pager["remote_bytes"]) == ("puppet", os.getpid(), STATS["remote_bytes"])
    assert status.result()["local_lent_bytes"] == 0

    # Its record, as the earlier agent wrote it, keeps it on the list until it has called again.
    host.kill()
    [record] = (host.directory / "agent.sock.enrolments").glob(f"{os.getpid()}-*")
    record.write_text(json.dumps(json.loads(record.read_text())
                                 | {"loan_bytes": 32 * MIB, "namespace": "", "pod": "", "container": ""}))
    host.restart(keep_slabs=True)
    [absent] = host.status()["borrowers"]
    assert (absent["name"], absent["responsive"]) == ("puppet", False)
