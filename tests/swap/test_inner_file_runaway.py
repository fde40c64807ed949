"""See scenes/inner_file_runaway.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_file_runaway():
    play("inner_file_runaway")


def test_inner_file_past_its_limit():
    play("inner_file_past_its_limit")
