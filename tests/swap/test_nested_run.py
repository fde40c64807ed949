"""See scenes/nested_run.sh."""

import pytest

from harness.checks import KnownFailure
from swap.scene import play

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure,
                   reason="bug 978: on cgroup v2, run fails inside a job of run")
def test_nested_run():
    play("nested_run")
