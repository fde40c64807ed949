"""See scenes/limit_raised_during_a_loan.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_limit_raised_during_a_loan():
    play("limit_raised_during_a_loan")
