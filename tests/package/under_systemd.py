"""Runs this folder's scenes in a whole Debian, with the built program and the package's units."""

import re
import shutil
from pathlib import Path

from harness.checks import known_failure_if
from harness.debian import run, run_in_debian
from harness.program import ROOT, SPILLWAY
from harness.puppet import PROGRAMS

HERE = Path(__file__).parent
BUG_SHOWS = 3


def _furnish(root, script):
    shutil.copy(SPILLWAY, root / "usr/bin")
    for library in re.findall(r"=> /(\S+)", run("ldd", SPILLWAY)):
        if not (root / library).exists():
            shutil.copy(f"/{library}", root / library)
    shutil.copy(PROGRAMS / "puppet_static", root / "usr/local/bin/puppet")
    for file in (ROOT / "deploy/systemd").iterdir():
        folder = root / ("lib/systemd/system" if file.suffix == ".service" else "usr/libexec/spillway")
        folder.mkdir(exist_ok=True)
        shutil.copy(file, folder)
    shutil.copytree(ROOT / "deploy/kubernetes/node", root / "root/node")
    (root / "root/scene.sh").write_text(script)


def check_scene(script, command, kernel="6.12", packages=(), **options):
    text = "".join((HERE / name).read_text() for name in ("under_systemd.sh", script)) + command
    status = run_in_debian(["jq", "libnbd-bin", "python3", *packages], lambda root: _furnish(root, text),
                           "bash /root/scene.sh", seconds=270, memory="2G", kernel=kernel, **options)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
