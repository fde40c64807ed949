"""Plays one of scenes/ on a host that is not modelled."""

from harness.checks import known_failure_if
from swap.guests import HERE, run_checks

BUG_SHOWS = 3


def play(scene, programs=(), kernel="6.12", **variables):
    commands = "".join(f"{name}={value}\n" for name, value in variables.items())
    commands += "".join((HERE / "scenes" / f"{name}.sh").read_text() for name in ("common", scene))
    status = run_checks("real_host.sh", commands, kernel, ["nbd" if kernel == "6.1" else "ublk"], programs=programs,
                        cluster=None, memory="1500M", processors=2)
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
