"""A paged unit that has MemoryHigh= when the service is stopped."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_unit_with_memory_high_runs_on_after_the_stop():
    check_scene("stop_with_memory_high.sh", "runs_on_after_the_stop 30M")
