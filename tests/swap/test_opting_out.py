"""See scenes/opting_out.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_opting_out():
    """Bug 972."""
    play("opting_out")


def test_opting_out_holds_from_the_start_and_under_the_next_agent():
    play("opting_out_at_once")
