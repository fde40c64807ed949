"""The scenarios that need a guest: they lose pages, or change the host. See swap_guests.sh."""

import shutil
from pathlib import Path

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap import guests

from .rig import build_program

pytestmark = pytest.mark.guest

SCENES = Path(__file__).with_name("swap_guests.sh")
BUG_SHOWS = 3

on_both_cgroups = pytest.mark.parametrize("kernel", [
    pytest.param("6.12", id="v2"), pytest.param("6.1", id="v1", marks=pytest.mark.long)])


def play(scene, kernel, programs=(), cluster=None):
    commands = (guests.HERE / "server_faults.sh").read_text() + SCENES.read_text() + scene
    return guests.run_checks("real_host.sh", commands, kernel, ["nbd" if kernel == "6.1" else "ublk"],
                             programs=programs, cluster=cluster, processors=2)


@pytest.mark.long
@on_both_cgroups
def test_programs_whose_pages_are_lost_fail_visibly(kernel, tmp_path):
    build_program("paged", tmp_path)
    assert play("lost_programs", kernel, [tmp_path / "paged"], ["--set", 'engine = "swap"']) == 0


@pytest.mark.long
@pytest.mark.parametrize("setting", ["$WITHOUT_RSEQ", pytest.param("", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 1068: the kernel sends SIGSEGV for a lost rseq area"))], ids=["no rseq", "rseq"])
def test_one_that_has_lost_every_page_gets_sigbus(setting):
    status = play(f"lost_thread {setting}", "6.12", cluster=["--set", 'engine = "swap"\ndisk_limit = "0"'])
    known_failure_if(status == BUG_SHOWS)
    assert status == 0


@on_both_cgroups
def test_neither_another_user_nor_a_container_gets_at_the_swap(kernel):
    assert play("local_user", kernel, [shutil.which("setpriv")]) == 0


@pytest.mark.long
def test_nested_containers_are_paged():
    assert play("nested_containers", "6.12", [shutil.which("unshare")]) == 0


@on_both_cgroups
def test_swap_off_gives_every_cgroup_its_settings_back(kernel):
    assert play("swap_off_beside_a_job true", kernel) == 0


@pytest.mark.long
def test_it_does_so_after_the_agent_has_stopped():
    assert play("swap_off_beside_a_job stop_the_agent", "6.12") == 0
