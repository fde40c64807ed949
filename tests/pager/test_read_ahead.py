"""One large read() into cold memory, from a disk that reads further ahead than the reserve."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness import MIB

FILE_MIB = 72
READER = """
import os, sys
path, mib, reader = sys.argv[1:]
memory = bytearray(b"x") * (int(mib) << 20)
if reader == "child" and os.fork():
    sys.exit(os.wait()[1] != 0)
with open(path, "rb", buffering=0) as file:
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    sys.exit(file.readinto(memory) != os.path.getsize(path))
"""
BESIDE_A_MEMFD = """
import os, sys, time
memfd = os.memfd_create("stays")
for _ in range(48):
    os.write(memfd, bytes(1 << 20))
heap, end = bytearray(4 << 20), time.monotonic() + 3
with open(sys.argv[1], "rb", buffering=0) as file:
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    while time.monotonic() < end:
        heap[::4096] = bytes(1024)
        file.read(1 << 20) or file.seek(0)
"""

pytestmark = pytest.mark.alone  # Every pager on the host takes note of such a disk.


@pytest.fixture
def file_and_disk(cluster, cleanup):
    image, mount = cluster[0].directory / "image", cluster[0].directory / "mount"
    mount.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "128M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image, mount], check=True)
    cleanup.callback(subprocess.run, ["umount", "-l", mount])
    with (mount / "file").open("wb") as file:
        file.write(b"y" * FILE_MIB * MIB)
        os.fsync(file)
    number = mount.stat().st_dev
    disk = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}")
    setting = disk / "queue/read_ahead_kb"
    cleanup.callback(setting.write_text, setting.read_text())
    return mount / "file", disk


@pytest.fixture
def read_once(contain, file_and_disk):
    """Returns how many times over the disk has read the file."""
    file, disk = file_and_disk

    def mib_read():
        return int((disk / "stat").read_text().split()[2]) * 512 / MIB

    def read(read_ahead_mib, limit_mib, reader, seconds):
        (disk / "queue/read_ahead_kb").write_text(str(read_ahead_mib << 10))
        before = mib_read()
        container = contain(limit_mib * MIB, sys.executable, "-c", READER, file,
                            limit_mib * 3 // 2, reader)
        assert container.finish(seconds).status == 0
        return (mib_read() - before) / FILE_MIB

    return read


def test_the_cache_gets_room_for_the_read_ahead(read_once):
    assert read_once(64, 256, "itself", seconds=60) < 100


def test_the_room_for_it_leaves_a_share_of_what_can_be_paged(contain, file_and_disk):
    file, disk = file_and_disk
    (disk / "queue/read_ahead_kb").write_text(str(32 << 10))
    outcome = contain(128 * MIB, sys.executable, "-c", BESIDE_A_MEMFD, file).finish()
    assert outcome.status == 0 and outcome.report["paged_in_bytes"] < 16 * MIB


@pytest.mark.xfail(reason="bug 262: a child's pages cannot leave until its call has ended",
                   raises=subprocess.TimeoutExpired, strict=False)
def test_a_new_child_reads_though_the_read_ahead_is_as_large_as_its_limit(read_once):
    assert read_once(64, 64, "child", seconds=5) < 100
