"""See scenes/frozen_for_names.sh."""

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]

CLUSTER = ["--set", 'engine = "swap"']


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 1093: on cgroup v1, cached names get a job frozen for good")
def test_frozen_for_names():
    commands = "ln -s cluster/host0 /var/tmp/host\n" + "".join(
        (HERE / "scenes" / name).read_text() for name in ("common.sh", "frozen_for_names.sh"))
    status = run_checks("adviser.sh", commands, "6.1", ["nbd"], cluster=CLUSTER, processors=2, seconds=600)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
