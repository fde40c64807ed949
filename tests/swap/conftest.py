import subprocess

import pytest

from harness import MIB, SPILLWAY, shared_cluster
from harness.cgroup import Cgroup
from harness.container import Container
from harness.oci import OciContainer
from harness.puppet import PUPPET, Puppet


@pytest.fixture
def cluster(start_cluster, request):
    """The container's host and four donors, with slabs small enough for every donor to get some."""
    shared = request.node.get_closest_marker("shares_cluster") and shared_cluster.find()
    return shared or start_cluster(hosts=5, lend="1G", slab="4M")


@pytest.fixture
def contain(cluster, cleanup):
    """Starts a Container on the cluster's first host. Its log is shown if the test fails."""

    def start(limit, *command, **options):
        container = cleanup.enter_context(Container(cluster[0], limit, command, **options))
        cleanup.callback(lambda: print(container.log()[-20000:]))
        return container

    return start


@pytest.fixture
def spilling(contain):
    """A container and its puppet, which holds 128 MiB under a limit of 64."""
    container = contain(64 * MIB, PUPPET)
    puppet = Puppet(container.process)
    puppet.do("grow 128")
    assert puppet.bytes_out() >= 48 * MIB
    return container, puppet


@pytest.fixture
def start_process(cleanup):
    """Takes a command, and gives its Popen with text pipes. It is killed when the test ends."""

    def start(command, **options):
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, **options}
        process = cleanup.enter_context(subprocess.Popen(list(map(str, command)), **options))
        cleanup.callback(process.kill)
        return process

    return start


@pytest.fixture
def parent(cluster, cleanup):
    """The cgroup that containers under runc go in."""
    return cleanup.enter_context(Cgroup.create())


@pytest.fixture
def attach(cluster, start_process):
    """Takes a Cgroup and options, and gives the Popen of a `spillway attach` that has succeeded."""

    def start(cgroup, *options):
        process = start_process([SPILLWAY, "attach", "--announce", "--agent", cluster[0].socket,
                                 "--cgroup", cgroup.path, *options])
        assert process.stdout.readline() == "attached\n"
        return process

    return start


@pytest.fixture
def start_under_runc(parent, cleanup, attach):
    """Starts an OciContainer, whose command begins once `attach` has it, with those options."""

    def start(limit, command=("puppet",), attach_options=(), **options):
        waiting = ["busybox", "sh", "-c", 'echo; read -r _; exec "$@"', "sh", *command]
        container = cleanup.enter_context(OciContainer(parent, limit, waiting, **options))
        assert container.runtime.stdout.readline(), container.log()
        attach(container.cgroup, *attach_options)
        print(file=container.runtime.stdin, flush=True)
        return container

    return start
