"""A job shares a pids.max with its pager, and has used it up."""

import re
import select

import pytest

from harness import MIB, wait_until
from harness.cgroup import task_limited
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


@pytest.mark.xfail(reason="bug 125: paging needs new threads", strict=False)
def test_a_job_that_needs_no_new_task_is_paged(growing):
    assert select.select([growing[0].pager.stdout], [], [], 3)[0]
