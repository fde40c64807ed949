"""A container gets more memory, as by `docker update`, while the service is stopped."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_a_start_keeps_the_limit_that_an_owner_has_set():
    check_scene("limit_set_while_stopped.sh", "raised_limit_outlasts stop start")
