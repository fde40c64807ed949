"""Bug 1278. udev reads each new NBD device while swap is being turned on."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1278: that read is sent again only after the default timeout")
def test_swap_is_soon_on():
    check_scene("nbd_under_udev.sh", "swap_is_soon_on true", kernel="6.1")
