"""See scenes/opting_out.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 972: attach_under pages a container that says spillway.enable=false")
def test_opting_out():
    play("opting_out")
