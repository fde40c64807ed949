"""Promises that Spillway does not keep yet. See known_gaps.sh."""

import shutil

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]

LOANS = 'lend_locally = "128M"\nloan_return_rate = "200M"'


def bug(number, kernel, check, settings=""):
    """With None for settings, the check starts its own cluster."""
    return pytest.param(kernel, check, settings, id=check,
                        marks=pytest.mark.xfail(raises=KnownFailure, reason=f"bug {number}"))


def fixed(number, kernel, check, settings=""):
    return pytest.param(kernel, check, settings, id=f"{check}-{number}")


@pytest.mark.parametrize("kernel, check, settings", [
    fixed(369, "6.12", "first_container_is_paged_once_the_agent_answers", None),
    bug(1063, "6.12", "pinning_more_than_the_limit_ends_in_a_kill"),
    fixed(1065, "6.12", "loan_is_called_when_the_agent_stops TERM", LOANS),
    bug(1065, "6.12", "loan_is_called_when_the_agent_stops KILL", LOANS),
    bug(1060, "6.12", "limit_comes_back_with_nobody_to_watch"),
    bug(1100, "6.12", "inner_limits_hold_without_an_agent"),
    bug(365, "6.1", "call_waits_without_an_agent"),
    bug(440, "6.1", "thread_waits_for_its_rseq_area"),
    bug(838, "6.12", "waiting_container_keeps_to_its_limit_without_an_agent", 'swap_size = "64M"'),
    bug(367, "6.12", "attach_leaves_no_file_in_swap"),
    bug(370, "6.12", "holds_the_limit_through_one_large_fallocate"),
    bug(839, "6.12", "large_fallocates_keep_the_limit"),
    bug(849, "6.12", "pod_keeps_to_its_limit_beside_files_that_were_left"),
    bug(1064, "6.12", "no_container_takes_all_of_the_swap", 'swap_size = "64M"'),
    bug(1066, "6.12", "total_holds_without_an_agent")])
def test_a_known_gap(kernel, check, settings):
    commands = "".join((HERE / name).read_text() for name in ("waiting.sh", "scenes/common.sh", "known_gaps.sh"))
    cluster = None if settings is None else ["--set", f'engine = "swap"\n{settings}']
    status = run_checks("adviser.sh", commands + check, kernel, ["nbd"], cluster=cluster,
                        programs=[shutil.which("fio")], processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
