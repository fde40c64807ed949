"""See scenes/crawls_past_its_own_limits.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1290: memory.swap.high throttles it before the adviser sees it wait")
def test_crawls_past_its_own_limits():
    play("crawls_past_its_own_limits")
