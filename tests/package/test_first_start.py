"""Bug 369: container runtimes start after the service, and a discovered container cannot wait for swap."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_swap_is_on_once_the_service_has_started():
    check_scene("first_start.sh", "swap_is_on_once_the_service_has_started")
