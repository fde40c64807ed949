"""Open bugs in how the adviser holds limits. See open_bugs.sh, and journal/limits-checked.md."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]

BUG_SHOWS = 3


def bug(number, kernel, check):
    return pytest.param(kernel, check, id=check, marks=pytest.mark.xfail(raises=KnownFailure, reason=f"bug {number}"))


@pytest.mark.parametrize("kernel, check", [
    pytest.param("6.12", "renewal_holds_the_limit", id="renewal_holds_the_limit"),
    bug(461, "6.1", "limit_can_be_raised_far_past_the_total"),
    bug(1020, "6.12", "limit_can_be_lowered_in_full_swap_without_an_agent"),
    bug(1021, "6.12", "reader_of_a_removed_cgroups_file_lives"),
    bug(463, "6.1", "frozen_job_can_be_killed_without_an_agent")])
def test_an_open_bug(kernel, check):
    commands = "".join((HERE / name).read_text() for name in ("waiting.sh", "open_bugs.sh")) + check
    size = '\nswap_size = "64M"' if check == "limit_can_be_lowered_in_full_swap_without_an_agent" else ""
    status = run_checks("adviser.sh", commands, kernel, ["nbd"], cluster=["--set", 'engine = "swap"' + size])
    known_failure_if(status == BUG_SHOWS)
    assert status == 0


@pytest.mark.xfail(raises=KnownFailure, reason="bug 851: with no agent, the fence takes the owner's zero for its own")
def test_an_owners_ban_on_swap_stays_without_an_agent():
    commands = (HERE / "open_bugs.sh").read_text() + "owners_ban_stays_without_an_agent"
    status = run_checks("real_host.sh", commands, "6.12", ["nbd"], cluster=None)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
