"""Whatever donors do to what they hold, a read gets the right page or an I/O error."""

import os

import nbd
import pytest

from harness import MIB, PAGE, Host, process
from harness.checks import assert_same

SIZE = 8 * MIB
HUGE_PAGE = 2 * MIB
PRESENT = 0x80


def slab_ranges(pid):
    """Where a donor keeps its slabs: what is resident of the mappings that want huge pages."""
    with open(f"/proc/{pid}/smaps") as maps, open(f"/proc/{pid}/pagemap", "rb") as pagemap:
        for name, *rest in map(str.split, maps):
            if not name.endswith(":"):
                start, end = (int(address, 16) for address in name.split("-"))
            elif name == "VmFlags:" and "hg" in rest:
                for at in range(start + -start % HUGE_PAGE, end - HUGE_PAGE + 1, HUGE_PAGE):
                    if os.pread(pagemap.fileno(), 8, at // PAGE * 8)[7] & PRESENT:
                        yield range(at, at + HUGE_PAGE)


class Memory:
    """A donor's slabs, reached behind its back."""

    def __init__(self, host):
        self._path = f"/proc/{host.pid}/mem"
        self._ranges = list(slab_ranges(host.pid))
        assert self._ranges, f"found no slabs in {host}"

    def read(self):
        with open(self._path, "rb", buffering=0) as memory:
            return b"".join(os.pread(memory.fileno(), len(r), r.start) for r in self._ranges)

    def write(self, data):
        """Fills the slabs with `data`, repeated as needed."""
        total = sum(map(len, self._ranges))
        data = memoryview(data * (total // len(data) + 1))
        with open(self._path, "wb", buffering=0) as memory:
            for part in self._ranges:
                os.pwrite(memory.fileno(), data[:len(part)], part.start)
                data = data[len(part):]


def flipped(now, _old):
    damaged = bytearray(now)
    damaged[7::PAGE] = bytes(byte ^ 1 for byte in damaged[7::PAGE])
    return bytes(damaged)


def stale(_now, old):
    return old["own"]


def foreign(_now, old):
    return old["other volume"]


def misplaced(now, _old):
    return now[PAGE:] + now[:PAGE]


def zeroed(now, _old):
    return bytes(len(now))


def count_failures(device, expected):
    """Reads every page. Any that can be read must be right."""
    client = device.connect()
    failures = 0
    for at in range(0, len(expected), PAGE):
        try:
            assert client.pread(PAGE, at) == expected[at:at + PAGE], f"wrong data at {at}"
        except nbd.Error as error:
            assert error.errno == "EIO"
            failures += 1
    return failures


@pytest.fixture
def pair(start_cluster):
    """A borrower's host and exactly two donors, so that each donor has a copy of every page."""
    return start_cluster(hosts=3, lend="64M", slab="4M", disk_limit="64M")


@pytest.mark.sanitized
@pytest.mark.parametrize("liars", [(1,), (2,), (1, 2)], ids=["first", "second", "both"])
@pytest.mark.parametrize("lie", [flipped, stale, foreign, misplaced, zeroed])
def test_a_lie_is_never_believed(pair, start_device, lie, liars):
    old = {i: {} for i in liars}
    for owner in ("other volume", "own"):
        device = start_device(pair[0], SIZE)
        device.fill()
        for i in liars:
            old[i][owner] = Memory(pair[i]).read()
        if owner != "own":
            device.process.terminate()
            device.process.wait()
    for _ in range(3):
        data = device.fill()
    for i in liars:
        memory = Memory(pair[i])
        memory.write(lie(memory.read(), old[i]))
    failures = count_failures(device, data)
    assert failures == (SIZE // PAGE if len(liars) == 2 else 0)


def test_with_every_copy_destroyed_reads_fail_and_writes_go_on(pair, start_device):
    device = start_device(pair[0], SIZE)
    data = device.fill()
    for fault in (Host.pause, Host.kill, Host.restart):
        for donor in pair[1:]:
            fault(donor)
    assert count_failures(device, data) == SIZE // PAGE
    device.write(data)
    assert_same(device.read(), data)


def test_neither_donors_nor_the_disk_see_plain_text(pair, start_device):
    marker = b"a tenant's secret"
    for donor in pair[1:]:
        donor.lend("4M")
    device = start_device(pair[0], 2 * SIZE)
    device.write(marker * (2 * SIZE // len(marker)))
    for donor in pair[1:]:
        held = Memory(donor).read()
        assert held.count(0) < len(held) // 2
        assert marker not in held
    on_disk = b"".join(path.read_bytes() for path in process.open_files(device.process.pid)
                       if path.readlink().is_relative_to(pair[0].directory / "disk"))
    assert len(on_disk) >= SIZE
    assert marker not in on_disk
