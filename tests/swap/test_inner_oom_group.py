"""See scenes/inner_oom_group.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1284: only the memory.oom.group of the full cgroup is heeded")
def test_inner_oom_group():
    play("inner_oom_group")
