"""What holds a container back does it no other harm. See restrained.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long]

SMALL_SWAP = 'swap_size = "64M"'


@pytest.mark.parametrize("kernel, scene, settings", [
    ("6.12", "one_guard_is_left_when_its_pid_file_has_gone", ""),
    ("6.12", "waiting_job_can_handle_sigterm", SMALL_SWAP),
    ("6.1", "names_do_not_freeze_a_job_in_full_swap", SMALL_SWAP),
    ("6.1", "frozen_job_can_be_killed_on_a_hybrid_host", ""),
    ("6.1", "job_is_thawed_when_the_agent_dies_during_a_call", 'lend_locally = "128M"\nloan_return_rate = "200M"')], ids=lambda value: value.partition(" ")[0])
def test_a_restraint(kernel, scene, settings):
    commands = "".join((HERE / name).read_text() for name in ("waiting.sh", "held_limits.sh", "restrained.sh")) + scene
    assert run_checks("adviser.sh", commands, kernel, ["nbd"], cluster=["--set", f'engine = "swap"\n{settings}']) == 0
