"""Bug 1216: the DaemonSet's installer removes Spillway from a node whose donors are silent."""

import shutil

import pytest

from harness.checks import known_failure_if
from harness.debian import run_in_debian
from harness.program import ROOT
from package.under_systemd import BUG_SHOWS, HERE, _furnish

pytestmark = [pytest.mark.guest, pytest.mark.long]


def furnish(root):
    scripts = "".join((HERE / name).read_text() for name in ("under_systemd.sh", "node_uninstall.sh"))
    _furnish(root, scripts + "uninstall_leaves_no_swap_on STOP")
    shutil.copytree(ROOT / "deploy/kubernetes/node", root / "root/node")


def test_the_program_stays_while_swap_is_on():
    status = run_in_debian(["jq", "python3-tomlkit"], furnish, "bash /root/scene.sh", seconds=270, memory="2G")
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
