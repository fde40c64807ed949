"""See scenes/called_loan_with_locked_memory.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 976: under the swap engine, calling a loan kills a container whose pages cannot leave")
def test_called_loan_with_locked_memory():
    play("called_loan_with_locked_memory")
