"""Bug 1215: Spillway is stopped and systemd reloaded, as when the DaemonSet is removed, beside a paged pod."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_reload_after_a_stop_kills_no_pod():
    check_scene("pods_slice.sh", f"pod_outlives_stop_and_reload {24 << 20}")
