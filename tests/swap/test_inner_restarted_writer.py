"""See scenes/inner_restarted_writer.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1311")
def test_inner_restarted_writer():
    play("inner_restarted_writer")
