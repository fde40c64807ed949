"""A container gets all that its limit and its allowance promise. See allowances.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = pytest.mark.guest

WRITTEN_PAGES_STAY = 15  # A status of allowances.sh.


def bug(number, check):
    return pytest.param(check, marks=[pytest.mark.long, pytest.mark.xfail(raises=KnownFailure, reason=f"bug {number}")])


@pytest.mark.parametrize("check", [
    "burst_within_its_total_lives",
    "forked_reader_within_its_total_lives",
    "container_with_unlimited_swap_is_watched",
    # Its allowance is its owner's, so a slow disk can get it killed by bug 2015.
    pytest.param("hot_file_gets_the_margin_once_the_allowance_is_used_up", marks=pytest.mark.long),
    bug(2015, "burst_within_half_of_the_allowance_lives"),
    bug(2016, "forked_reader_within_half_of_the_allowance_lives"),
    bug(2020, "hot_file_fits_beside_locked_memory"),
    bug(2039, "program_reads_the_limit_that_its_owner_gave")])
def test_a_container(check):
    commands = "".join((HERE / name).read_text() for name in ("scenes/common.sh", "allowances.sh"))
    # One processor that counts instructions, so that the agent keeps up however slow the emulator is.
    status = run_checks("real_host.sh", commands + check, "6.12", ["ublk"], cluster=None, memory="1280M",
                        processors=1, instruction_ns=1, seconds=280)
    if status == WRITTEN_PAGES_STAY:
        pytest.xfail("bug 2015: written pages take the room of the hot file")
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
