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
    bug(365, "6.1", "finishes_a_call_when_swap_is_full", 'swap_size = "64M"\nswap_areas = 1'),
    bug(838, "6.12", "waiting_job_keeps_to_its_limit", 'swap_size = "64M"'),
    bug(1470, "6.12", "is_killed_past_its_allowance_beside_a_paused_agent"),
    fixed(367, "6.12", "attach_leaves_no_file_in_swap"),
    bug(2123, "6.1", "owner_may_raise_an_attached_limit"),
    bug(370, "6.12", "holds_the_limit_through_one_large_fallocate"),
    bug(839, "6.12", "large_fallocates_keep_the_limit"),
    bug(1064, "6.12", "no_container_takes_all_of_the_swap", 'swap_size = "64M"'),
    fixed(1066, "6.12", "total_holds_without_an_agent")])
def test_a_known_gap(kernel, check, settings):
    commands = "".join((HERE / name).read_text() for name in ("waiting.sh", "scenes/common.sh", "known_gaps.sh"))
    cluster = None if settings is None else ["--set", f'engine = "swap"\n{settings}']
    status = run_checks("jobs.sh", commands + check, kernel, ["nbd"], cluster=cluster,
                        programs=[shutil.which("fio")], processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
