"""See scenes/inner_guarantee.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1280: an inner memory.min keeps every page from leaving")
def test_inner_guarantee():
    play("inner_guarantee")
