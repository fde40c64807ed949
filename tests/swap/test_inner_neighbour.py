"""See scenes/inner_neighbour.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1310")
def test_inner_neighbour():
    play("inner_neighbour")
