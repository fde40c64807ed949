"""What a container leaves beside its cores costs the pager neither much memory nor much time."""

import os
import re
import struct
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.puppet import PUPPET, Puppet

PN_XNUM = 0xffff


@pytest.fixture
def crash(contain, tmp_path):
    """Has a spilling puppet crash. Returns by how much that raised the pager's peak of memory."""
    if Path("/proc/sys/kernel/core_pattern").read_text() != "core\n":
        pytest.skip("CORE DUMPS ARE TESTED ONLY UNDER QEMU: kernel.core_pattern is not `core`")

    def run():
        script = f"cd {tmp_path}; ulimit -c unlimited; {PUPPET}; touch over; cat"
        container = contain(64 * MIB, "sh", "-c", script)

        def peak():
            status = Path(f"/proc/{container.pager.pid}/status").read_text()
            return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024

        puppet = Puppet(container.pager)
        puppet.do("grow 96")
        before = peak()
        puppet.ask("crash")
        wait_until((tmp_path / "over").exists, "its parent hears of the death", 30)
        assert "core dump of" not in container.log()
        return peak() - before

    return run


@pytest.mark.parametrize("prefix", ["image", "core"])
def test_a_large_folder_takes_little_memory(crash, tmp_path, prefix):
    (tmp_path / "original").touch()
    for number in range(60_000):
        os.link(tmp_path / "original", tmp_path / f"{prefix}.{number:0240}")
    assert crash() < 24 * MIB


def test_a_forged_core_with_endless_headers_is_passed_over(crash, tmp_path):
    forged = tmp_path / "core.forged"
    header = b"\x7fELF\2\1\1".ljust(16, b"\0") + struct.pack(
        "<HHIQQQIHHHHHH", 4, 62, 1, 0, 4096, 64, 0, 64, 56, PN_XNUM, 64, 1, 0)
    forged.write_bytes(header + struct.pack("<44xI16x", 2**32 - 1))
    os.truncate(forged, 1 << 38)
    os.utime(forged, (2**31 - 1,) * 2)
    crash()
