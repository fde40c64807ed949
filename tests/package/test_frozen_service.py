"""The service is paused by `systemctl freeze`, and a paged unit is changed meanwhile."""

import pytest

from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_systemd_answers_while_the_service_is_frozen():
    check_scene("frozen_service.sh", "systemd_answers_while_the_service_is_frozen")
