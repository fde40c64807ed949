"""See scenes/inner_file_runaway.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, strict=False, reason="bug 1282: the file outgrows the limit before the adviser looks")
def test_inner_file_runaway():
    play("inner_file_runaway")
