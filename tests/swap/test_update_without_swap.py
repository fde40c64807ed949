"""See scenes/update_without_swap.sh."""

import shutil

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks
from swap.scene import BUG_SHOWS

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1198: on cgroup v1 an update that allows no swap fails")
def test_update_without_swap():
    commands = "".join((HERE / "scenes" / f"{name}.sh").read_text()
                       for name in ("common", "update_without_swap"))
    status = run_checks("real_host.sh", commands, "6.1", ["nbd"], programs=[shutil.which("runc")], cluster=None,
                        memory="1500M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
