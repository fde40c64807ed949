"""See scenes/trimmed_huge_pages.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_trimmed_huge_pages():
    play("trimmed_huge_pages")
