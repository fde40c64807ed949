"""See scenes/inner_ban_on_swap.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 974: on cgroup v2, a container hangs if a cgroup inside it may not swap")
def test_inner_ban_on_swap():
    play("inner_ban_on_swap")
