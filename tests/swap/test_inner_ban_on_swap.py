"""Cgroups inside a paged container have limits on swap. See scenes/."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_ban_on_swap():
    play("inner_ban_on_swap")


def test_a_small_inner_cgroup_keeps_its_own_limits():
    play("inner_runaway")
