"""See scenes/inner_neighbour.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_neighbour():
    play("inner_neighbour")
