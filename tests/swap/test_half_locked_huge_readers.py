"""See scenes/half_locked_huge_readers.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_half_locked_huge_readers():
    play("half_locked_huge_readers")


def test_locks_past_its_limit():
    play("locks_past_its_limit")
