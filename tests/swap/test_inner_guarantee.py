"""See scenes/inner_guarantee.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_guarantee():
    play("inner_guarantee")


def test_inner_guarantee_comes_back():
    play("inner_guarantee_comes_back")
