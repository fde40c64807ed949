"""Bug 1276. A container starts beneath `attach_under` after `spillway swap off`."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1276: it does not wait until swap is on again")
def test_the_next_container_is_paged():
    check_scene("first_after_swap_off.sh", "next_container_is_paged_after spillway swap off")
