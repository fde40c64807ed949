"""A container keeps to its limits, and nobody is killed for that. See held_limits.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest

IN_SMALL_SWAP = ("waiting_container_keeps_to_its_limit", "owners_pause_outlasts_the_wait",
                 "limit_can_be_written_while_it_waits")


def long(kernel, scene):
    return pytest.param(kernel, scene, marks=pytest.mark.long)


@pytest.mark.parametrize("kernel, scene", [
    ("6.12", "limit_can_be_lowered_by_a_runtime"),
    long("7.x", "limit_can_be_lowered_by_a_runtime"),
    long("6.12", "guard_comes_back_and_outlives_the_agent"),
    long("6.12", "reader_of_an_ended_jobs_file_lives"),
    long("6.1", "reader_of_an_ended_jobs_file_lives"),
    long("6.12", "waiting_container_keeps_to_its_limit"),
    long("7.x", "waiting_container_keeps_to_its_limit"),
    long("6.12", "container_keeps_to_its_two_limits"),
    long("7.x", "container_keeps_to_its_two_limits"),
    long("6.1", "total_can_be_lowered_to_the_resident_size"),
    long("6.12", "limit_can_be_written_while_it_waits"),
    long("7.x", "limit_can_be_written_while_it_waits"),
    long("6.12", "crowd_that_fits_its_two_limits_ends"),
    long("6.12", "owners_pause_outlasts_the_wait")])
def test_a_limit_holds(kernel, scene):
    commands = "".join((HERE / name).read_text() for name in ("waiting.sh", "held_limits.sh")) + scene
    size = '\nswap_size = "64M"' if scene in IN_SMALL_SWAP else ""
    assert run_checks("adviser.sh", commands, kernel, ["nbd"], cluster=["--set", 'engine = "swap"' + size]) == 0
