"""The promises hold for real processes under faults, and the checker notices when they don't."""

import math
import os
import pickle
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from audit.checker import failed_requests, late_runs, violations, wrong_reads
from audit.record import GARBAGE, ZEROS, Outage, Record, Refusal, Request
from harness import BUILD, ROOT, machine_swap
from harness.checks import give_up
from swap.guests import run_checks

# For each of sim/planted's bugs that is tried here: what it breaks, and the episodes that show it.
PLANTED_BUGS = {
    "early_acknowledgement": ("P1", ["kill_the_only_rack_in_reach"] * 4),
    "last_copy_dropped": ("P1", ["reclaim_after_power_cut"] * 2),
    "lease_never_freed": ("P5", ["restart_rack_at_once"]),
    "old_disk_trusted": ("P1", ["restart_all_on_old_disks_and_reclaim"] * 2),
    "stale_copy_served": ("P2", ["restart_rack_at_once", "all_reclaim", "flap"] * 2),
}


def audit(*options, program="spillway"):
    """A test that gives it programs must be marked `swap`."""
    if os.geteuid() != 0:
        give_up("THE AUDIT DID NOT RUN: it needs root, for network namespaces and paging")
    environment = {**os.environ, "PYTHONPATH": f"{ROOT}/tests:{ROOT}", "SPILLWAY_PROGRAM": program,
                   machine_swap.LOCK_IS_HELD: "1"}
    command = [sys.executable, "-m", "audit", "--trials=1", *options]
    result = subprocess.run(command, text=True, env=environment, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT)
    print(result.stdout)
    return result


@pytest.mark.swap
@pytest.mark.alone
def test_no_promise_is_broken_within_the_fault_model():
    programs = ("--programs", "puppet", "model")  # All of them would take minutes on two cores.
    result = audit(*programs, "--episodes", "kill_rack", "flap", "reclaim_from_the_silent",
                   "kill_the_only_rack_in_reach", "reclaim_after_power_cut")
    assert result.returncode == 0
    struck = re.search(r"paged through a fault: {(.*?)}", result.stdout)[1]
    assert "puppet" in struck and "model" in struck


@pytest.mark.alone
def test_no_promise_to_a_device_is_broken_beyond_the_fault_model():
    assert audit("--programs", "--episodes", "kill_many").returncode == 0


@pytest.mark.alone
def test_no_promise_is_broken_when_agents_restart_beside_their_memory():
    episodes = ("restart_all_and_reclaim", "restart_all_on_old_disks_and_reclaim")
    assert audit("--programs", "--episodes", *episodes).returncode == 0


@pytest.mark.guest
@pytest.mark.timeout(660)
def test_no_promise_to_a_program_is_broken_by_what_only_a_guest_may_suffer():
    """The audit neither pauses this machine's swap server nor loses the pages in its swap."""
    scene = Path(__file__).with_name("paging_host.sh")
    cluster = ["--hosts", 6, "--racks", 6, "--set", 'engine="swap"']
    assert run_checks(scene, "check_paging_host", "6.12", ["ublk"], cluster=cluster, seconds=600) == 0


@pytest.mark.swap
@pytest.mark.alone
def test_no_promise_is_broken_when_reclaims_call_a_local_loan():
    result = audit("--trials=0", "--loan-trials=1", "--programs", "--episodes", "all_reclaim")
    assert result.returncode == 0
    assert re.search(r" [1-9]\d* programs on a local loan", result.stdout)


@pytest.mark.swap
@pytest.mark.alone
def test_a_called_loan_is_back_in_time_though_its_program_runs_on():
    result = audit("--programs", "idle_on_loan", "--episodes", "all_reclaim")
    assert result.returncode == 0
    assert re.search(r" [1-9]\d* programs on a local loan", result.stdout)


@pytest.mark.swap
@pytest.mark.long
@pytest.mark.timeout(6000)
@pytest.mark.xfail(reason="bug 140: programs that rewrite their memory outlast 180 s",
                   raises=TimeoutError, strict=False)
def test_no_promise_is_broken_in_four_clusters_that_share_a_disk():
    """One cluster at a time has programs. The other three have only devices."""
    with ThreadPoolExecutor() as pool:
        others = pool.submit(audit, "--seed=42201", "--trials=18", "--parallel=3", "--programs")
        verdicts = audit("--seed=42101", "--trials=8", "--parallel=1").stdout + others.result().stdout
    assert len(re.findall(r"^seed \d+: ", verdicts, re.MULTILINE)) == 9 + 18
    broken = re.findall(r"^seed (\d+): BROKEN", verdicts, re.MULTILINE)
    for seed in broken:
        record = pickle.loads((BUILD / f"audit-spillway-{seed}.pickle").read_bytes())
        assert violations(record) == sorted(late_runs(record))
    if broken:
        raise TimeoutError(f"programs were late with seeds {broken}")


@pytest.mark.planted
@pytest.mark.parametrize("bug", PLANTED_BUGS)
def test_a_planted_bug_is_caught(bug):
    promise, episodes = PLANTED_BUGS[bug]
    result = audit("--programs", "--episodes", *episodes, program=f"spillway_with_{bug}")
    assert result.returncode != 0 and f"{promise} is broken" in result.stdout


def write(value, sent, answered):
    return Request("trim" if value == ZEROS else "write", 0, [value], sent, answered,
                   answered < math.inf)


def read(value, sent, answered):
    return Request("read", 0, [value], sent, answered, True)


@pytest.mark.parametrize("requests, wrong", [
    ([read(ZEROS, 0, 1)], 0),
    ([read(GARBAGE, 0, 1)], 1),
    ([read(1, 0, 1), write(1, 2, 3)], 1),
    ([write(1, 0, 1), read(ZEROS, 2, 3)], 1),
    ([write(1, 0, 1), write(2, 2, 3), read(1, 4, 5)], 1),
    ([write(1, 0, 1), write(2, 2, 5), read(1, 3, 6)], 0),
    ([write(1, 0, 1), write(2, 2, math.inf), read(2, 3, 4), read(1, 5, 6)], 1),
    ([write(1, 0, 1), write(ZEROS, 2, 3), read(ZEROS, 4, 5), read(1, 6, 7)], 1),
])
def test_the_checker_knows_which_reads_are_wrong(requests, wrong):
    assert len(list(wrong_reads("a device", requests))) == wrong


@pytest.mark.parametrize("written, failed, excused", [
    (0, 5, False), (0, 15, True), (0, 30, True), (15, 30, True), (25, 30, False)])
def test_only_a_page_that_met_faults_beyond_the_model_may_fail(written, failed, excused):
    requests = [write(1, written, written + 1), read(ZEROS, failed, failed + 1)._replace(ok=False)]
    assert any(failed_requests("a device", requests, beyond_model=[(10, 20)])) != excused


@pytest.mark.parametrize("host, began, excused", [
    ("dead", 5, False), ("dead", 9, True), ("dead", 19, True), ("dead", 21, False),
    ("live", 15, False)])
def test_a_program_may_be_refused_only_while_its_agent_is_down(host, began, excused):
    record = Record(0, outages=[Outage("dead", 10, 20)],
                    refusals=[Refusal(host, began, began + 2, "the agent hung up")])
    assert any(violations(record)) != excused
