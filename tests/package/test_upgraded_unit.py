"""Bug 1213: an upgrade reloads systemd before the new agent starts."""

import shlex

import pytest

from harness import ROOT
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


def test_an_upgrade_keeps_swap_open_to_a_unit():
    check_scene("upgraded_unit.sh", "upgrade_with " + shlex.quote((ROOT / "debian/spillway.postinst").read_text()))
