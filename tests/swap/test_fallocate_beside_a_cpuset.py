"""See scenes/fallocate_beside_a_cpuset.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="bug 1283: the adviser cannot move to the caller's processor")
def test_fallocate_beside_a_cpuset():
    play("fallocate_beside_a_cpuset")
