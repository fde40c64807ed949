"""See scenes/huge_readers.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_huge_readers():
    play("huge_readers", swap_size="64M")
