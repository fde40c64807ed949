"""The node's files and programs, as a privileged pod with hostPID reaches them."""

import subprocess
from pathlib import Path

MOUNT = Path("/host")


class Failure(Exception):
    """Its message tells the operator what to do."""


def path(name):
    return MOUNT / Path(name).relative_to("/")


def read(name):
    """None if there is no such file."""
    return path(name).read_text() if path(name).exists() else None


def write(name, text, mode=0o644):
    """Replaces the file in one step, so that nobody reads half of it. Returns whether it differed."""
    if read(name) == text:
        return False
    draft = path(f"{name}.new")
    draft.parent.mkdir(parents=True, exist_ok=True)
    draft.touch(mode)
    draft.write_text(text)
    draft.replace(path(name))
    return True


def remove(*names):
    for name in names:
        path(name).unlink(missing_ok=True)


def link(name, target):
    draft = path(f"{name}.new")
    draft.unlink(missing_ok=True)
    draft.symlink_to(target)
    draft.replace(path(name))


def command(*words):
    return ["nsenter", "--target", "1", "--mount", "--", *map(str, words)]


def run(*words):
    """Returns the command's output."""
    result = subprocess.run(command(*words), capture_output=True, text=True)
    if result.returncode != 0:
        raise Failure(f"`{' '.join(map(str, words))}` failed on the node: {result.stderr.strip()}")
    return result.stdout


def restart(service):
    print(f"restarting {service}")
    # Or systemd may refuse a service that has just failed several times.
    subprocess.run(command("systemctl", "reset-failed", service), capture_output=True)
    run("systemctl", "restart", service)
