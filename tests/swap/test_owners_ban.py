"""See scenes/owners_ban.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_an_owners_ban_on_swap_stays():
    play("owners_ban")
