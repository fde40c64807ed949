"""A `swap off` that fails or is killed leaves the containers paged, and one that succeeds lasts."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest

on_each_kernel = pytest.mark.parametrize("kernel, transport", [
    ("6.12", "ublk"), pytest.param("6.1", "nbd", marks=pytest.mark.repeats),
    pytest.param("7.x", "ublk", marks=pytest.mark.long)])


def check(scripts, scenes, kernel, transports, **options):
    commands = "".join((HERE / name).read_text() for name in (*scripts, "failed_swap_off.sh")) + scenes
    return run_checks("jobs.sh", commands, kernel, transports, processors=2, **options)


@on_each_kernel
@pytest.mark.parametrize("scene", ["containers_stay_paged", "limits_come_back_without_an_agent"])
def test_silent_donors_leave_things_as_they_were(scene, kernel, transport):
    cluster = ["--slab", "4M", "--delay-us", "0", "--set", 'engine = "swap"\ndisk_limit = 0']
    assert check([], scene, kernel, [transport], cluster=cluster) == 0


def test_a_host_that_lacks_the_memory_refuses():
    assert check(["real_host.sh"], "a_short_host_refuses", "6.12", ["ublk"], cluster=None, memory="512M") == 0


def test_a_real_host_keeps_swap_off_and_refuses_loop_devices():
    scenes = "swap_stays_off_beside_a_found_container; only_a_modelled_host_may_use_a_loop_device"
    assert check(["real_host.sh"], scenes, "6.12", ["ublk", "loop"], cluster=None) == 0


def test_containers_are_paged_again_after_a_stop_and_a_start():
    scenes = "a_job_outlives_a_stop_and_a_start"
    assert check(["real_host.sh"], scenes, "6.12", ["ublk"], cluster=None) == 0
