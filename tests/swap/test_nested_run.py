"""See scenes/nested_run.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_nested_run():
    """Bug 978."""
    play("nested_run")
