"""See scenes/trimmed_huge_pages.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 1090: unmapped parts of huge pages count toward the total")
def test_trimmed_huge_pages():
    play("trimmed_huge_pages")
