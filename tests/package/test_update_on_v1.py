"""Bug 1277. On cgroup v1, a runtime raises a container's limit while Spillway is stopped, and systemd is reloaded."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_an_update_after_the_stop_outlasts_a_reload():
    check_scene("update_on_v1.sh", "update_outlasts_a_reload systemctl stop spillway", kernel="6.1",
                kernel_options="systemd.unified_cgroup_hierarchy=0")
