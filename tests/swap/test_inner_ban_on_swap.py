"""See scenes/inner_ban_on_swap.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_ban_on_swap():
    play("inner_ban_on_swap")
