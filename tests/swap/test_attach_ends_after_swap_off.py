"""See scenes/attach_ends_after_swap_off.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 1094: attach that ends after swap off leaves its cgroup without a limit")
def test_attach_ends_after_swap_off():
    play("attach_ends_after_swap_off")
