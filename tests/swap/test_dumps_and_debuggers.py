"""Core dumps and debuggers see the pages that are in swap."""

import array
import struct
import subprocess
from pathlib import Path

import pytest

from harness import MIB
from harness.checks import give_up
from harness.puppet import PUPPET, Puppet

pytestmark = [pytest.mark.swap, pytest.mark.shares_cluster]

PT_LOAD = 1
GDB = ["gdb", "-nx", "-batch", "-iex", "maint set worker-threads 0", "-iex", "set debug-file-directory /none", "-readnever"]


def memory_in(core, address, length):
    data = core.read_bytes()
    assert data.startswith(b"\x7fELF")
    (table,), (count,) = struct.unpack_from("Q", data, 32), struct.unpack_from("H", data, 56)
    memory = bytearray(length)
    for kind, offset, start, size in struct.iter_unpack("I4xQQ8xQ16x", data[table:][:count * 56]):
        low, high = max(start, address), min(start + size, address + length)
        if kind == PT_LOAD and low < high:
            memory[low - address:high - address] = data[offset + low - start:offset + high - start]
    return memory


def expect_in_core(core, description):
    """The description is the puppet's, of its last mapping."""
    address, length, total = map(int, description.split())
    assert sum(array.array("Q", memory_in(core, address, length))) % 2**64 == total


@pytest.mark.parametrize("grow", ["grow", "share"], ids=["private", "shared"])
def test_cold_pages_are_in_the_core_before_the_parent_hears(contain, tmp_path, grow):
    if Path("/proc/sys/kernel/core_pattern").read_text() != "core\n":
        give_up("CORE DUMPS ARE UNTESTED: kernel.core_pattern is not `core`")
    container = contain(64 * MIB, "sh", "-c", f"cd {tmp_path}; ulimit -c unlimited; {PUPPET}; cp core* copy")
    puppet = Puppet(container.process)
    puppet.do(f"{grow} 96")
    assert puppet.bytes_out() >= 24 * MIB
    description = puppet.ask("crash")
    assert container.finish().status == 0
    expect_in_core(tmp_path / "copy", description)


def test_gdb_inside_the_container_dumps_cold_pages_and_lets_the_program_go_on(contain, tmp_path):
    puppet = Puppet(contain(128 * MIB, PUPPET).process)
    puppet.do("grow 192")
    description = puppet.ask("describe")
    assert puppet.bytes_out() >= 48 * MIB
    subprocess.run(puppet.cgroup.wrap([*GDB, "-p", str(puppet.pid), "-ex", f"gcore {tmp_path}/core", "-ex", "detach"]),
                   check=True, timeout=120)
    expect_in_core(tmp_path / "core", description)
    puppet.do("write", "check")
