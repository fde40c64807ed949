"""See scenes/attach_ends_after_swap_off.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_attach_ends_after_swap_off():
    play("attach_ends_after_swap_off")
