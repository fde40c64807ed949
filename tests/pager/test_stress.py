"""Other people's memory testers pass under a limit."""

import pytest

from harness import MIB
from harness.memory_testers import TOOLS, WITHOUT_LOCKING
from harness.puppet import PUPPET, Puppet


@pytest.mark.parametrize("tool", TOOLS)
def test_tool_passes(contain, tool):
    # stress-ng forgives an OOM kill. The puppet keeps the cgroup alive for it to be counted.
    script = f"{WITHOUT_LOCKING} {TOOLS[tool]} </dev/null >&2; echo $?; exec {PUPPET}"
    container = contain(64 * MIB, "sh", "-c", script)
    assert container.pager.stdout.readline() == "0\n"
    assert Puppet(container.pager).cgroup.oom_kills() == 0
    assert container.finish().report["paged_out_bytes"] > 0
