"""Other people's memory testers pass under a limit."""

import pytest

from harness import MIB
from harness.puppet import PUPPET, Puppet

# Locked memory can't be paged, and these tools lock all they can.
WITHOUT_LOCKING = "prlimit --memlock=0 setpriv --inh-caps=-ipc_lock --bounding-set=-ipc_lock"
STRESS = "stress-ng --verify --oomable --timeout 4 --temp-path /var/tmp"
TOOLS = {
    "vm": f"{STRESS} --vm 2 --vm-bytes 128M --vm-keep",
    "mmap": f"{STRESS} --mmap 2 --mmap-bytes 128M",
    "mremap": f"{STRESS} --mremap 2 --mremap-bytes 192M",
    "malloc": f"{STRESS} --malloc 2 --malloc-bytes 64K --malloc-max 8192 --malloc-touch",
    "fork": f"{STRESS} --fork 2 --fork-max 4 --vm 1 --vm-bytes 96M --vm-keep",
    # The mask keeps the eight tests that take one pass; the address test always runs.
    "memtester": "env MEMTESTER_TEST_MASK=0xff memtester 72M 1",
}


@pytest.mark.parametrize("tool", TOOLS)
def test_tool_passes(contain, tool):
    # stress-ng forgives an OOM kill. The puppet keeps the cgroup alive for it to be counted.
    script = f"{WITHOUT_LOCKING} {TOOLS[tool]} </dev/null >&2; echo $?; exec {PUPPET}"
    container = contain(64 * MIB, "sh", "-c", script)
    assert container.pager.stdout.readline() == "0\n"
    assert Puppet(container.pager).cgroup.oom_kills() == 0
    assert container.finish().report["paged_out_bytes"] > 0
