"""Runs this folder's shell scripts in guests."""

from pathlib import Path

from harness.vm import run_in_vm

HERE = Path(__file__).parent
MODULES = {"ublk": ["ublk_drv"], "nbd": ["nbd"], "loop": ["loop", "fuse"]}


def run_checks(script, commands, kernel, transports, **options):
    """The guest has those transports' modules, but has not loaded them. Linux 6.1 has cgroup v1."""
    text = "".join((HERE / name).read_text() for name in ("guest.sh", script)) + commands
    return run_in_vm(text, kernel=kernel, cgroup=1 if kernel in ("6.1", "6.1-generic") else 2,
                     loadable_modules=[module for name in transports for module in MODULES[name]], **options)
