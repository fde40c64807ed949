"""Bug 1278. udev reads each new NBD device while swap is being turned on."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_swap_is_soon_on():
    check_scene("nbd_under_udev.sh", "swap_is_soon_on true", kernel="6.1")
