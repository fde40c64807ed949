"""Plays one of scenes/ on a host with cgroup v2 and runc, which is not modelled."""

import shutil

from harness.checks import give_up, known_failure_if
from swap.guests import HERE, run_checks

BUG_SHOWS = 3


def play(scene, programs=(), **variables):
    runc = shutil.which("runc") or give_up("it needs runc")
    commands = "".join(f"{name}={value}\n" for name, value in variables.items())
    commands += "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", scene))
    status = run_checks("real_host.sh", commands, "6.12", ["ublk"], programs=[runc, *programs], cluster=None,
                        memory="1500M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
