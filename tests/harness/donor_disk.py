"""What may become of a donor's disk while its agent restarts beside the slabs in its memory."""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

OLD_DISKS = ("old", "moved")  # Those that lack the writes since `back_up`.
DISKS = ("same", "empty", *OLD_DISKS)


def _directory_of(host):
    return host.directory / re.search(r'^disk_directory = "(.*)"', host.config.read_text(), re.MULTILINE)[1]


def back_up(host):
    """Copies its key and its slabs, while it runs, into a new directory that it could be given."""
    backup, disk = Path(tempfile.mkdtemp(prefix="disk-", dir=host.directory)), _directory_of(host)
    subprocess.run(["cp", "-a", disk / "host-secret", *disk.glob("slabs-*"), backup], check=True)
    return backup


def restart_on(host, disk, backup, wrapper=()):
    """Kills its agent, and starts it on one of DISKS. On an empty or old one, parked slabs are lost."""
    host.kill()
    present = _directory_of(host)
    if disk in ("empty", "old"):
        for folder in present.glob("slabs-*"):
            shutil.rmtree(folder)
    if disk == "old":
        for folder in backup.glob("slabs-*"):
            folder.rename(present / folder.name)
    if disk == "moved":
        host.configure(disk_directory=str(backup))
    else:
        shutil.rmtree(backup)
    host.start(wrapper)


def has_saved_all(host):
    """It lists no tenant until it has read its disk."""
    status = host.status()
    return status["unsaved_bytes"] == 0 and (status["lent_bytes"] == 0 or status["tenants"] != [])
