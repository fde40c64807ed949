"""See scenes/called_loan_with_locked_memory.sh."""

import pytest

from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_called_loan_with_locked_memory():
    play("called_loan_with_locked_memory")
