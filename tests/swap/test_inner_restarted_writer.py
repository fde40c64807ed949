"""See scenes/inner_restarted_writer.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_inner_restarted_writer():
    play("inner_restarted_writer")
