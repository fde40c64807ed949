"""See scenes/loan_past_own_limits.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_loan_past_own_limits():
    play("loan_past_own_limits")


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1244: a host lends more than its swap can take")
def test_loan_past_swap_size():
    play("loan_past_swap_size")
