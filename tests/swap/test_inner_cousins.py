"""See scenes/inner_cousins.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1314")
def test_inner_cousins():
    play("inner_cousins")
