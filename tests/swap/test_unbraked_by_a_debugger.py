"""See scenes/unbraked_by_a_debugger.sh."""

import shutil

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1289: the brake thaws for a signal that is never taken")
def test_unbraked_by_a_debugger():
    play("unbraked_by_a_debugger", programs=[shutil.which("strace")])
