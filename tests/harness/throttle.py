"""Makes a real disk slow for some processes, with the kernel's block throttle."""

import contextlib
import os
import tempfile
from pathlib import Path

import pytest

from .cgroup import MOUNT
from .program import KIB

HUNG = 4 * KIB  # Bytes a second, at which one write takes minutes.
NEEDS = "cgroup v1's blkio, and /var/tmp on a block device"


def _disk_of(path):
    """The major:minor of the whole disk under `path`, or None."""
    number = os.stat(path).st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    disk = device.parent if (device / "partition").exists() else device
    return (disk / "dev").read_text().strip() if disk.exists() else None


def _own_cgroup():
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controllers == "blkio":
            return MOUNT / controllers / path.lstrip("/")
    return None


def can_throttle(path):
    parent = _own_cgroup()
    return bool(parent and _disk_of(path) and os.access(parent, os.W_OK))


@contextlib.contextmanager
def throttled(pids, path, bytes_a_second):
    """Within the block, they together read and write the disk under `path` no faster than this."""
    if not can_throttle(path):
        pytest.skip(f"THIS IS UNTESTED: it needs {NEEDS}")
    parent, disk = _own_cgroup(), _disk_of(path)
    cgroup = Path(tempfile.mkdtemp(prefix="harness-", dir=parent))

    def limit(rate):
        for way in ("read", "write"):
            (cgroup / f"blkio.throttle.{way}_bps_device").write_text(f"{disk} {rate}")

    try:
        limit(bytes_a_second)
        for pid in pids:
            (cgroup / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        limit(0)
        for left in (cgroup / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(left)
        cgroup.rmdir()
