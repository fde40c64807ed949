"""A host shuts down while a job's pages do not fit its slice."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_swap_goes_off_once_the_job_has_stopped():
    """Bug 1080."""
    check_scene("shutdown.sh",
                "swap_is_off_before_the_network_after systemctl set-property spillway.slice MemoryMax=64M")
