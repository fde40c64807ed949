import subprocess

import pytest

from harness import MIB, SPILLWAY
from harness.cgroup import Cgroup
from harness.container import Container
from harness.puppet import PUPPET, Puppet


@pytest.fixture(autouse=True)
def every_test_here_pages(machine_can_page):
    pass


@pytest.fixture
def cluster(start_cluster):
    """The container's host and four donors, with slabs small enough for every donor to get some."""
    return start_cluster(hosts=5, lend="1G", slab="4M")


@pytest.fixture
def contain(cluster, cleanup):
    """Starts a Container on the cluster's first host. Its log is shown if the test fails."""

    def start(limit, *command, **options):
        container = cleanup.enter_context(Container(cluster[0], limit, command, **options))
        cleanup.callback(lambda: print(container.log()[-20000:]))
        return container

    return start


@pytest.fixture
def run_attached(cluster, cleanup):
    """Runs a command in a cgroup that `attach` has just taken over, and returns its status."""

    def run(limit, command, options=(), wrapper=()):
        cgroup = cleanup.enter_context(Cgroup.create(limit))
        waiting = ["sh", "-c", 'read _ && exec "$@"', "sh", *map(str, command)]
        program = cleanup.enter_context(subprocess.Popen(cgroup.wrap(waiting), stdin=subprocess.PIPE))
        cleanup.callback(program.kill)
        pager = cleanup.enter_context(subprocess.Popen(
            [*wrapper, SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path,
             "--announce", *options], stdout=subprocess.PIPE, text=True))
        cleanup.callback(pager.kill)
        assert pager.stdout.readline() == "attached\n"
        program.communicate(b"\n", timeout=120)
        pager.terminate()
        pager.wait(timeout=60)
        return program.returncode

    return run


@pytest.fixture
def spilling(contain):
    """A container and its puppet, which holds 128 MiB under a limit of 64."""
    container = contain(64 * MIB, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("pin", "grow 128")
    assert puppet.bytes_out() >= 64 * MIB
    return container, puppet
