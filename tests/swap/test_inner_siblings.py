"""See scenes/inner_siblings.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1281: a limit that several inner cgroups share holds for each alone")
def test_inner_siblings():
    play("inner_siblings")
