"""`swap off` does not leave the swap on because the kernel has refused one page."""

import subprocess

import pytest

from harness import MIB, SPILLWAY, machine_swap, wait_until
from harness.cgroup import V2

# It must act before the donors count as silent.
pytestmark = [pytest.mark.swap, pytest.mark.alone, pytest.mark.long]


@pytest.mark.skipif(V2, reason="at a limit on cgroup v2 the kernel kills, and refuses nothing")
def test_the_swap_goes_off_though_a_limit_is_put_back_meanwhile(cleanup, cluster, spilling):
    container, puppet = spilling
    assert container.wait_until_borrowed(48 * MIB)
    limit = puppet.cgroup.limit_file
    cluster[0].pause()  # Or it might lift the limit itself.
    cleanup.callback(cluster[0].resume)
    for donor in cluster[1:]:
        donor.pause()
    with subprocess.Popen([SPILLWAY, "swap", "off"]) as off:
        try:
            wait_until(lambda: int(limit.read_text()) > 64 * MIB, "the limit is lifted")
            wait_until(lambda: "oom_kill_disable 0" in (limit.parent / "memory.oom_control").read_text(),
                       "all is lifted")
            (limit.parent / "memory.oom_control").write_text("1")
            limit.write_text(str(96 * MIB))
        finally:
            for donor in cluster[1:]:
                donor.resume()
    assert (off.returncode, machine_swap.FOLDER.exists()) == (0, False)
    puppet.do("check")
