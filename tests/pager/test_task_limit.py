"""A job shares a pids.max with its pager, and has used it up."""

import re
import select
import sys

import pytest

from harness import MIB, wait_until
from harness.cgroup import task_limited
from harness.checks import KnownFailure, known_failure_if
from harness.container import Container
from harness.puppet import PUPPET, Puppet


@pytest.fixture
def growing(cluster, cleanup):
    cgroup, wrapper = cleanup.enter_context(task_limited())
    container = cleanup.enter_context(Container(cluster[0], 256 * MIB, [PUPPET], wrapper=wrapper))
    puppet = Puppet(container.pager)
    cleanup.callback((cgroup / "pids.max").write_text, "max")
    (cgroup / "pids.max").write_text("1")
    puppet.send("grow 280")
    return container, cgroup


def test_the_pager_says_what_it_waits_for_and_goes_on_afterwards(growing):
    container, cgroup = growing
    of_the_pager = re.compile("waiting to start the thread (?!alarm)")  # That one is the watchdog's.
    wait_until(lambda: of_the_pager.search(container.log()), "the log says why", seconds=20)
    (cgroup / "pids.max").write_text("max")
    assert container.pager.stdout.readline() == "ok\n"


@pytest.mark.xfail(reason="bug 125: paging needs new threads",
                   raises=KnownFailure, strict=False)
def test_a_job_that_needs_no_new_task_is_paged(growing):
    answers = growing[0].pager.stdout
    known_failure_if(not select.select([answers], [], [], 3)[0])
    assert answers.readline() == "ok\n"


FORKS = """
import os, resource, time
resource.setrlimit(resource.RLIMIT_NPROC, (12, 12))
os.setuid(2_000_000 + os.getpid())
held = b'x' * (96 << 20)
reader, writer = os.pipe()
for _ in range(9):
    if os.fork() == 0:
        os.close(writer)
        os._exit(len(os.read(reader, 1)))
    time.sleep(0.2)
"""


@pytest.mark.xfail(reason="bug 180: each helper counts as one of the job's tasks",
                   raises=KnownFailure, strict=False)
def test_a_job_can_have_as_many_processes_as_its_limit_allows(contain):
    outcome = contain(64 * MIB, sys.executable, "-c", FORKS).finish(seconds=60)
    known_failure_if("BlockingIOError" in outcome.log)
    assert outcome.status == 0
