"""What the operating system says about a process, so that no test takes Spillway's word."""

import os
import signal
import subprocess
from pathlib import Path

from .program import KIB, wait_until


def _stat(pid):
    """The fields of /proc/PID/stat that follow the command's name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def state(pid):
    """The scheduler's letter for the process, such as T for stopped; None if it has ended."""
    try:
        fields = _stat(pid)
    except (FileNotFoundError, ProcessLookupError):
        return None
    letter, threads = fields[0], int(fields[17])
    return None if letter in "ZX" and threads <= 1 else letter


def birth(pid):
    """When it started, which tells it from a later process with its id; None if there is none."""
    try:
        return int(_stat(pid)[19])
    except (FileNotFoundError, ProcessLookupError):
        return None


def cpu_seconds(pid):
    """Time on a core so far, of the threads that still live."""
    threads = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9


def resident_bytes(pid):
    """Resident memory that no file backs."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return KIB * sum(int(line.split()[1]) for line in lines
                     if line.startswith(("RssAnon:", "RssShmem:")))


def open_files(pid):
    """A path for each descriptor, which works even if the file has no name."""
    return list(Path(f"/proc/{pid}/fd").iterdir())


def children(pid):
    """Those that its first thread started."""
    return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def start_pausable(command, **options):
    """A Popen in a session of its own.

    If the shell that started us in the background leaves while a member of our process group is
    stopped, the kernel sends SIGHUP.
    """
    return subprocess.Popen(command, start_new_session=True, **options)


def fate(child):
    """How a Popen that has fallen silent has ended, in words."""
    try:
        status = child.wait(timeout=5)
    except subprocess.TimeoutExpired:
        return "is still running"
    return (f"was killed by {signal.Signals(-status).name}" if status < 0
            else f"exited with status {status}")


def unique_name(pid):
    """As in the name of the cgroup that `spillway run` makes, if that process shares our PID namespace."""
    return f"{pid}-{os.stat('/proc/self/ns/pid').st_ino}"


def stop(*pids):
    """Returns when they have all stopped."""
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: all(state(pid) == "T" for pid in pids), "they have stopped")
