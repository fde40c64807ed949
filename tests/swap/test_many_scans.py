"""One job after another fits its limit and reads a large file, on this machine's own kernel."""

import sys
from pathlib import Path

import pytest

from harness import MIB
from harness.checks import KnownFailure, known_failure_if
from harness.container import Container

pytestmark = [pytest.mark.swap, pytest.mark.long]

# It ends with any pass that leaves any of its pages in swap.
SCAN = """import sys
held, piece = b'x' * (160 << 20), bytearray(1 << 20)
for _ in range(3):
    with open(sys.argv[1], 'rb', 0) as file:
        while file.readinto(piece):
            pass
    if int(open('/proc/self/status').read().split('VmSwap:')[1].split()[0]) != 0:
        sys.exit(3)
"""


@pytest.mark.xfail(raises=KnownFailure, reason="bug 1062: at the lowest swappiness that can swap at all, the kernel takes pages")
def test_a_container_that_fits_pages_nothing_in_any_of_many_scans(cluster, tmp_path):
    for job in range(60):  # Few meet it.
        with (tmp_path / f"sparse{job}").open("w") as file:
            file.truncate(512 * MIB)
        with Container(cluster[0], 256 * MIB, (sys.executable, "-c", SCAN, file.name)) as container:
            status = container.finish().status
        Path(file.name).unlink()
        known_failure_if(status == 3)
        assert status == 0
