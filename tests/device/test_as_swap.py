"""What a device would need, to hold its own host's swap."""

from pathlib import Path

import pytest

from harness import MIB


@pytest.mark.xfail(reason="bug 169: it does not lock its memory", strict=False)
def test_it_cannot_be_swapped_out_to_itself(start_cluster, start_device):
    device = start_device(start_cluster(hosts=3, slab="4M")[0], MIB)
    lines = Path(f"/proc/{device.process.pid}/status").read_text().splitlines()
    assert next(line for line in lines if line.startswith("VmLck")).split()[1] != "0"
