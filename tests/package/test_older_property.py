"""Bug 1272. Spillway is stopped beside a service whose limit is set by `MemoryLimit=`."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_stop_kills_nobody():
    check_scene("older_property.sh", "stop_kills_nobody MemoryLimit")
