"""See scenes/limit_raised_during_a_loan.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, strict=False,
                   reason="bug 973: on cgroup v2, raising a limit during a local loan can get the container OOM-killed")
def test_limit_raised_during_a_loan():
    play("limit_raised_during_a_loan")
