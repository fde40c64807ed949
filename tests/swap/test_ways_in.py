"""How the agent, `attach` and `run` begin and end. See ways_in.sh."""

import shutil

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = pytest.mark.guest


def check(*scenes):
    commands = "".join((HERE / name).read_text() for name in ("jobs.sh", "ways_in.sh")) + "\n".join(scenes)
    return run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, processors=2,
                      programs=[shutil.which("flock")])


def test_attach_lets_go_only_of_what_fits_and_leaves_no_page_behind():
    assert check("start_lone_host", "attach_heeds_the_limit_of_the_slice", "attach_heeds_an_inner_limit",
                 "attach_reads_small_files_in", "attach_lets_go_once_the_agent_is_back", "a_locked_file_takes_room",
                 "a_small_area_is_no_room", "attach_may_ignore_a_hangup", "attaches_take_turns") == 0


def test_the_agent_outlasts_mishaps():
    assert check("start_host_amid_a_reload", "the_server_stays_while_no_other_could_serve",
                 "the_swap_follows_the_agents_socket") == 0


def test_nothing_is_refused_without_need():
    assert check("start_lone_host", "attach_needs_to_write_no_file", "pages_in_the_hosts_own_swap_stay") == 0


@pytest.mark.long
@pytest.mark.parametrize("scene", [
    pytest.param(scene, marks=pytest.mark.xfail(raises=KnownFailure, reason=f"bug {number}"))
    for number, scene in [(367, "attach_leaves_no_hidden_file_in_swap"), (2129, "a_standby_takes_over_without_io_uring")]])
def test_what_is_left_of_a_bug(scene):
    status = check("start_lone_host", scene)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
