"""What the kernel does for a container without a pager, it does with one."""

import signal
import subprocess
import sys
import tempfile

import pytest

from harness import MIB, SPILLWAY
from harness.cgroup import Cgroup
from harness.puppet import PROGRAMS, PUPPET, Puppet

LOOK_UP_MISSING_NAMES = """
import os, sys
for number in range(500_000):
    os.access(f"{sys.argv[1]}/{number:0200}", os.F_OK)
"""


@pytest.mark.parametrize("options", [[], ["--total", "48M"]], ids=["no total", "a total"])
def test_a_small_program_is_not_killed_for_the_kernels_cache_of_names(contain, options):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        container = contain(48 * MIB, sys.executable, "-c", LOOK_UP_MISSING_NAMES, folder, options=options)
        outcome = container.finish()
    assert outcome.status == 0 and "critical" not in outcome.log


def test_a_process_that_outgrows_a_nested_limit_does_not_hang(cluster, cleanup):
    outer = cleanup.enter_context(Cgroup.create(1024 * MIB))
    pager = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--announce", "--agent", cluster[0].socket, "--cgroup", outer.path],
        stdout=subprocess.PIPE, text=True))
    cleanup.callback(pager.terminate)
    assert pager.stdout.readline() == "attached\n"
    inner = cleanup.enter_context(Cgroup.create(32 * MIB, parent=outer))
    process = cleanup.enter_context(subprocess.Popen(
        inner.wrap([PUPPET]), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    cleanup.callback(process.kill)
    Puppet(process).send("grow 64")
    assert process.wait(20) == -signal.SIGKILL


@pytest.mark.xfail(reason="bug 281: all are held while shared pages leave one by one",
                   raises=subprocess.TimeoutExpired, strict=False)
def test_a_job_goes_on_though_page_tables_take_most_of_its_limit(contain):
    container = contain(64 * MIB, PROGRAMS / "scenes", "children_share_scattered_pages", 64)
    assert container.finish(10).status == 0
