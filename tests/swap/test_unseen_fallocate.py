"""See scenes/unseen_fallocate.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_unseen_fallocate():
    play("unseen_fallocate")
