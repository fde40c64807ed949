"""A `swap off` that fails or is killed leaves the containers paged, and one that succeeds lasts."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest

on_each_kernel = pytest.mark.parametrize("kernel, transport", [
    ("6.12", "ublk"), pytest.param("6.1", "nbd", marks=pytest.mark.repeats),
    pytest.param("7.x", "ublk", marks=pytest.mark.long)])


def check(scripts, scenes, kernel, transports, **options):
    commands = "".join((HERE / name).read_text() for name in (*scripts, "failed_swap_off.sh")) + scenes
    return run_checks("adviser.sh", commands, kernel, transports, processors=2, **options)


@on_each_kernel
def test_containers_stay_paged(kernel, transport):
    scenes = "a_short_host_refuses; containers_stay_paged; limits_come_back_without_an_agent"
    cluster = ["--slab", "4M", "--set", 'engine = "swap"\ndisk_limit = 0']
    assert check([], scenes, kernel, [transport], cluster=cluster, memory="1G") == 0


def test_a_real_host_keeps_swap_off_and_refuses_loop_devices():
    scenes = "a_found_container_stays_released; only_a_modelled_host_may_use_a_loop_device"
    assert check(["real_host.sh"], scenes, "6.12", ["ublk", "loop"], cluster=None) == 0
