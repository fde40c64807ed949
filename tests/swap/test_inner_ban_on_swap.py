"""Cgroups inside a paged container have limits on swap. See scenes/."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_ban_on_swap():
    play("inner_ban_on_swap")


def test_a_small_inner_cgroup_keeps_its_own_limits():
    play("inner_runaway", worker_limit="8M", killer="kernel")


def test_so_does_one_with_over_half_of_the_resident_size():
    play("inner_runaway", worker_limit="20M", killer="adviser")


def test_small_ones_that_may_not_swap_can_fill_the_resident_size():
    play("small_inner_bans")
