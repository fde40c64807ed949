"""See scenes/inner_siblings.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_siblings():
    play("inner_siblings")
