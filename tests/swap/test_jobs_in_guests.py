"""Jobs of `run` and `attach` on both versions of cgroups, and with a swap server that stalls. See jobs.sh and waiting.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest

SWAP = ["--set", 'engine = "swap"\ncompressed_tier = false']
PASSED_ITS_LIMIT = 3
SIZES = "holds_the_limit_and_the_total; pages_nothing_of_one_that_fits; lets_go; keeps_out_of_zswap"
TROUBLES = "waits_for_a_stalled_device; has_a_new_agent_while_the_device_stalls; outlives_the_hosts_swap"


@pytest.mark.parametrize("checks", [SIZES, TROUBLES], ids=["sizes", "troubles"])
@pytest.mark.parametrize("kernel, transport", [
    ("6.12-generic", "ublk"),
    *(pytest.param(*pair, marks=pytest.mark.repeats) for pair in [("6.1-generic", "nbd"), ("7.x", "loop")])])
def test_a_job(kernel, transport, checks):
    assert run_checks("jobs.sh", checks, kernel, [transport], cluster=SWAP, processors=2) == 0


def test_the_agent_keeps_resident_sizes_and_clears_up():
    checks = """comes_down_from_a_small_excess_while_idle
        holds_the_limit_while_it_fills_a_memfd_by_windows
        keeps_its_status_though_its_cgroup_stays"""
    assert run_checks("jobs.sh", checks, "6.12-generic", ["ublk"], cluster=SWAP, processors=2) == 0


# The agent wins the race with such a call only mostly (bug 370).
@pytest.mark.long
def test_large_fallocates_succeed_while_the_job_takes_faults():
    checks = "for _ in $(seq 10); do makes_a_large_fallocate_beside_faults; done"
    assert run_checks("jobs.sh", checks, "6.12-generic", ["ublk"], cluster=SWAP, processors=2) == 0


@pytest.mark.long
@pytest.mark.xfail(raises=KnownFailure, reason="bug 2030: a busy thread passes for the caller of a fallocate")
def test_a_job_that_fills_a_memfd_by_windows_beside_a_busy_thread_keeps_its_limit():
    status = run_checks("jobs.sh", f"""
        start_run --memory 32M
        perform spin "windows 64"
        peak=$(cat "$cgroup/$peak_file")
        ends_with 0
        [ "$peak" -le $((40 * MIB)) ] || exit {PASSED_ITS_LIMIT}
    """, "6.12-generic", ["ublk"], cluster=SWAP, processors=2)
    known_failure_if(status == PASSED_ITS_LIMIT)
    assert status == 0


def test_a_job_starts_though_swap_is_slow_to_be_turned_on():
    assert run_checks("jobs.sh", "waits_for_swap_to_be_turned_on", "6.12", ["ublk"], cluster=SWAP, processors=2,
                      programs=["/usr/bin/flock"]) == 0


SMALL_SWAP = ["--set", 'engine = "swap"\nswap_size = "64M"\nswap_areas = 1']
ON_EITHER_VERSION = ["makes_one_fallocate_larger_than_its_limit", "holds_the_limit_while_it_writes_a_tmpfs_file",
                     "shows_a_stalled_page_in"]
ON_VERSION_2 = ["reads_its_limit", "waits_for_full_swap_without_an_agent"]
LONG_STALL = "waits_for_a_stalled_device_without_an_agent"
WITH_ZSWAP = ["echo Y >/sys/module/zswap/parameters/enabled", *ON_VERSION_2]


@pytest.mark.parametrize("kernel, transport, own_checks", [
    pytest.param("6.12-generic", "ublk", WITH_ZSWAP, id="v2"),
    pytest.param("6.1", "nbd", [], id="v1"),
    pytest.param("7.x", "loop", [*WITH_ZSWAP, LONG_STALL], id="7.x", marks=pytest.mark.long),
    pytest.param("6.1", "nbd", [LONG_STALL], id="6.1", marks=pytest.mark.long)])
def test_a_job_that_fits_its_total_waits(kernel, transport, own_checks):
    checks = [*own_checks, *ON_EITHER_VERSION, "ends_with_its_run_after_swap_off"]
    commands = (HERE / "waiting.sh").read_text() + "".join(f"say '{check}'; {check}\n" for check in checks)
    assert run_checks("jobs.sh", commands, kernel, [transport], cluster=SMALL_SWAP, processors=2) == 0


@pytest.mark.parametrize("kernel, check", [
    ("6.12", "holds_the_limit_through_small_fallocates"),
    *(pytest.param(*pair, marks=pytest.mark.long) for pair in [
        ("6.12", "makes_four_large_fallocates_at_once"), ("6.12", "crowd_that_fits_its_two_limits_ends"),
        ("6.12", "reader_of_an_ended_jobs_file_lives"), ("6.1", "reader_of_an_ended_jobs_file_lives")])])
def test_a_job_keeps_its_limit_and_its_life(kernel, check):
    commands = (HERE / "waiting.sh").read_text() + check
    assert run_checks("jobs.sh", commands, kernel, ["nbd" if kernel == "6.1" else "ublk"], cluster=SWAP, processors=2) == 0
