"""See scenes/half_locked_huge_readers.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="bug 1288: pages that reclaim has in hand count as locked")
def test_half_locked_huge_readers():
    play("half_locked_huge_readers")
