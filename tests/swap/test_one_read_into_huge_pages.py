"""See scenes/one_read_into_huge_pages.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1247: the call is not throttled")
def test_one_read_into_huge_pages():
    play("one_read_into_huge_pages")
