"""Bug 991: `cluster up` and a job, with no settings, on a machine with cgroup v1."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_trial_pages_no_bystander():
    check_scene("trial_on_v1.sh", "a_trial_pages_no_bystander", kernel="6.1",
                kernel_options="systemd.unified_cgroup_hierarchy=0")
