"""See scenes/unbraked_by_a_stopped_process.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_unbraked_by_a_stopped_process():
    play("unbraked_by_a_stopped_process")
