"""Each scene plays on a host of its own, and says at its top what it shows. See scenes/."""

import shutil

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def bug(number, scene):
    return pytest.param(scene, marks=pytest.mark.xfail(raises=KnownFailure, reason=f"bug {number}"))


@pytest.mark.parametrize("scene", [
    "fallocate_beside_a_cpuset", "half_locked_huge_readers", "huge_readers", "locks_past_its_limit", "nested_run",
    "trimmed_huge_pages", "unseen_fallocate", bug(1247, "one_read_into_huge_pages")])
def test_a_job_of_run(scene):
    play(scene)


@pytest.mark.parametrize("scene", [
    "inner_ban_on_swap", "inner_cousins", "inner_file_runaway", "inner_guarantee", "inner_neighbour",
    "inner_oom_group", "inner_restarted_writer", "inner_siblings", "small_inner_bans"])
def test_the_cgroups_inside_a_container_keep_their_own_limits(scene):
    play(scene)


@pytest.mark.parametrize("limit", ["8M", "20M"])
def test_an_inner_runaway_is_stopped_at_its_own_limits(limit):
    play("inner_runaway", worker_limit=limit)


@pytest.mark.parametrize("why", ["protected", "shared"])
def test_an_inner_runaway_dies_alone(why):
    play("inner_victim", why=why)


@pytest.mark.parametrize("banned, limited", [("slice", "slice/service"), ("slice/service", "slice")])
def test_inner_limits_may_be_on_two_levels(banned, limited):
    play("split_inner_limits", banned=banned, limited=limited)


@pytest.mark.parametrize("scene", ["ban_on_writeback", "inner_ban_on_writeback"])
def test_a_ban_on_zswaps_writeback_hangs_nobody(scene):
    play(scene, kernel="7.x")


@pytest.mark.parametrize("scene", ["called_loan_with_locked_memory", "called_loan_with_pinned_memory"])
def test_no_job_is_killed_for_its_loan(scene):
    play(scene, programs=[shutil.which("fio")])


@pytest.mark.parametrize("kernel", ["6.12", "6.1"])
def test_a_loan_comes_back_though_swap_is_small(kernel):
    play("loan_past_swap_size", kernel=kernel)
