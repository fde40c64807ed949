"""Bugs 273 and 300. See scenes/inner_cgroups_under_runc.sh."""

import pytest

from swap.scene import play

pytestmark = pytest.mark.guest


@pytest.mark.parametrize("limit", ["max", "256M"])
def test_a_container_that_its_runtime_lists_is_paged_as_one(limit):
    play("inner_cgroups_under_runc", INNER_LIMIT=limit)
