"""Cgroups inside a paged container have limits on swap. See scenes/."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_ban_on_swap():
    play("inner_ban_on_swap")


def test_a_small_inner_cgroup_keeps_its_own_limits():
    play("inner_runaway", worker_limit="8M")


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1100: its limit on swap is lifted")
def test_so_does_one_with_over_half_of_the_resident_size():
    play("inner_runaway", worker_limit="20M")
