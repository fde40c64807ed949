"""Which cgroups `attach_under` takes for containers, when those have cgroups of their own."""

import os
import subprocess
import sys
import time

import pytest

from harness import MIB, wait_until
from harness.cgroup import Cgroup

pytestmark = pytest.mark.swap

LIMIT = 96 * MIB


class TakenForSeveral(Exception):
    pass


@pytest.fixture
def host(cluster):
    return cluster[0]


def found(host):
    return host.status()["containers"]


def known(bug, why, raises):
    return pytest.mark.xfail(reason=f"bug {bug}: it looks like {why}", raises=raises, strict=False)


def tell_of(container, host, state):
    """As containerd does of a pod's container."""
    bundle = state / "io.containerd.runtime.v2.task/k8s.io" / container.path.name
    bundle.mkdir(parents=True)
    (bundle / "config.json").write_text("{}")
    host.configure(containerd_state=str(state))


@pytest.mark.parametrize("delegation", [
    "namespace",
    pytest.param("owner", marks=known(273, "a user's slice", TakenForSeveral)),
    pytest.param("hidden", marks=known(273, "a pod", TakenForSeveral)),
    "hidden, but known to containerd"])
def test_a_containers_own_cgroups_are_no_containers(host, parent, cleanup, tmp_path, delegation):
    container = cleanup.enter_context(Cgroup.create(8 * LIMIT, parent))
    if "containerd" in delegation:
        tell_of(container, host, tmp_path)
    if delegation == "owner":
        os.chown(container.path, 1234, 1234)
    unshare = ["unshare", "--cgroup"]
    command = container.wrap([
        *unshare * (delegation != "owner"), "sh", "-c", 'echo && read _ && exec "$@"', "sh",
        *unshare * ("hidden" in delegation), "sh", "-c", "echo && read _"])
    members = [cleanup.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                                      bufsize=0)) for _ in range(2)]
    assert all(member.stdout.readline() for member in members)
    for member in members:
        inner = cleanup.enter_context(Cgroup.create(LIMIT, container))
        (inner.path / "cgroup.procs").write_text(str(member.pid))
        member.stdin.write(b"\n")
        assert member.stdout.readline()
    host.configure(attach_under=str(parent.path))
    host.restart()
    wait_until(lambda: found(host), "it has been found")
    time.sleep(1)
    if len(found(host)) > 1:
        raise TakenForSeveral
    assert found(host)


def start_in(cgroup, cleanup, namespace=True):
    command = cgroup.wrap([*["unshare", "--cgroup"] * namespace, "sh", "-c", "echo && read _"])
    member = cleanup.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    assert member.stdout.readline()
    return member


def test_a_users_slice_is_not_a_container(host, parent, cleanup):
    users_slice = cleanup.enter_context(Cgroup.create(8 * LIMIT, parent))
    os.chown(users_slice.path, 1234, 1234)
    for container in [cleanup.enter_context(Cgroup.create(LIMIT, users_slice)) for _ in range(2)]:
        start_in(container, cleanup)
    host.configure(attach_under=str(parent.path))
    host.restart()
    wait_until(lambda: len(found(host)) == 2, "each container has been found")


def test_a_pods_processes_without_a_limit_do_not_make_it_a_container(host, parent, cleanup):
    pod = cleanup.enter_context(Cgroup.create(8 * LIMIT, parent))
    for namespace in True, False:
        start_in(cleanup.enter_context(Cgroup.create(parent=pod)), cleanup, namespace)
    for _ in range(2):
        start_in(cleanup.enter_context(Cgroup.create(LIMIT, pod)), cleanup)
    host.configure(attach_under=str(parent.path))
    host.restart()
    wait_until(lambda: len(found(host)) == 2, "each container has been found")


HOPS = """
import os, sys, time
own = sys.argv[1]
print(flush=True)
while True:
    for cgroup in os.path.join(own, os.path.basename(own)), own:
        with open(cgroup + "/cgroup.procs", "w") as entrance:
            entrance.write("0")
        time.sleep(0.0002)
"""


def test_a_container_that_moves_about_does_not_make_its_slice_a_container(host, parent, cleanup):
    limited_slice = cleanup.enter_context(Cgroup.create(8 * LIMIT, parent))
    container = cleanup.enter_context(Cgroup.create(parent=limited_slice))
    (container.path / container.path.name).mkdir()
    cleanup.callback((container.path / container.path.name).rmdir)
    command = container.wrap(["unshare", "--cgroup", sys.executable, "-c", HOPS, container.path])
    hopper = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    cleanup.callback(hopper.kill)
    assert hopper.stdout.readline()
    host.configure(attach_under=str(parent.path))
    host.restart()
    time.sleep(3)
    assert not found(host)


@pytest.mark.parametrize("sign", [
    "namespace", "containerd", pytest.param("none", marks=known(300, "a slice", TimeoutError))])
def test_a_container_whose_own_cgroups_have_no_limit_is_found(host, parent, cleanup, tmp_path, sign):
    container = cleanup.enter_context(Cgroup.create(LIMIT, parent))
    inner = cleanup.enter_context(Cgroup.create(parent=container))
    innermost = cleanup.enter_context(Cgroup.create(parent=inner))
    member = start_in(container, cleanup, sign == "namespace")
    (innermost.path / "cgroup.procs").write_text(str(member.pid))
    if sign == "containerd":
        tell_of(container, host, tmp_path)
    host.configure(attach_under=str(parent.path))
    host.restart()
    wait_until(lambda: found(host), "it has been found", seconds=3 if sign == "none" else 30)
