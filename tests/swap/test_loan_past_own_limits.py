"""See scenes/loan_past_own_limits.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_loan_past_own_limits():
    play("loan_past_own_limits")
