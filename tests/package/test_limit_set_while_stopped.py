"""A container gets more memory, as by `docker update`, while the service is stopped."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1083: a transient unit gets its old limit back")
def test_a_start_keeps_the_limit_that_an_owner_has_set():
    check_scene("limit_set_while_stopped.sh", "raised_limit_outlasts stop start")
