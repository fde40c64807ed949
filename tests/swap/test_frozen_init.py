"""See scenes/frozen_init.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1285: a signal that is taken by sigwait() thaws nothing")
def test_frozen_init():
    play("frozen_init")
