"""See scenes/callers_are_paged.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_callers_are_paged():
    """Bug 970."""
    play("callers_are_paged")
