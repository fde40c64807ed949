import subprocess
import tempfile
from pathlib import Path

import pytest


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=5, lend="256M", slab="4M")


@pytest.fixture
def freezable_disk(cleanup, cluster):
    """Takes a host, and restarts it on a file system of its own. Gives a call that hangs that."""

    def give(host):
        image, mount = host.directory / "image", host.directory / "mount"
        mount.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image, "256M"], check=True,
                       stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image, mount], check=True)
        cleanup.callback(subprocess.run, ["umount", "-l", mount])
        host.configure(disk_directory=str(mount), shared_disk=False)
        host.restart()

        def freeze():
            # This thaws it when its input closes, even if the test itself is killed.
            cleanup.enter_context(subprocess.Popen(
                ["sh", "-c", 'read _; fsfreeze -u "$0"', mount], stdin=subprocess.PIPE,
                start_new_session=True))
            subprocess.run(["fsfreeze", "-f", mount], check=True)

        return freeze

    return give


@pytest.fixture
def state(cleanup):
    parent = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="spillway-", dir="/dev/shm"))
    return Path(parent) / "state"


@pytest.fixture
def tight_cluster(start_cluster):
    """Half of a full device of 16 MiB is on the two donors, and the rest on local disk."""
    return start_cluster(hosts=3, lend="8M", slab="2M")
