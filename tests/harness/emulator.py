"""The qemu of Debian's backports. Like the kernels, it is unpacked into a cache, never installed.

In Debian 12's own, 7.2, one processor can go on running code that another has just rewritten. The kernel
rewrites itself often, and the guest then dies with "Oops: int3". See journal/bug-930-guests-died-with-int3.md.
The installed qemu-system-x86 still provides the libraries.
"""

import fcntl
import subprocess
import tempfile
from pathlib import Path

from .kernels import ARCHIVE, CACHE, consult_archive

SUITE = "bookworm-backports"
PACKAGES = [f"qemu-system-x86/{SUITE}", f"qemu-system-data/{SUITE}", f"seabios/{SUITE}"]
FOLDER = CACHE / "qemu"


def _unpack():
    with tempfile.TemporaryDirectory(dir=CACHE) as name:
        folder = Path(name)
        apt = consult_archive(ARCHIVE.format(SUITE), folder)
        subprocess.run(["apt-get", *apt, "download", "-qq", *PACKAGES], cwd=folder, check=True)
        for package in folder.glob("*.deb"):
            subprocess.run(["dpkg", "--extract", package, folder / "unpacked"], check=True)
        (folder / "unpacked").rename(FOLDER)


def qemu_command():
    """Returns the command. It is fetched at its first use; delete FOLDER to get a newer build."""
    CACHE.mkdir(parents=True, exist_ok=True)
    with open(CACHE / "qemu.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not FOLDER.exists():
            _unpack()
    return [FOLDER / "usr/bin/qemu-system-x86_64",
            "-L", FOLDER / "usr/share/qemu", "-L", FOLDER / "usr/share/seabios"]
