"""Containers under runc are paged: through the OCI hook, or because the agent finds them."""

import json
import os
import signal
import socket
import subprocess
import tempfile
import time
import types
from pathlib import Path

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import V2, Cgroup
from harness.oci import USER, OciContainer
from harness.puppet import PROGRAMS, PUPPET, Puppet
from swap.hazards import WITHOUT_RSEQ_ON_V1

pytestmark = pytest.mark.swap

LIMIT = 64 * MIB
ENABLED = {"spillway.enable": "true"}
KILLED = 128 + signal.SIGKILL
HAZARDS = ["fork_and_both_write", "exec_forgets_pages", "thread_stacks", "flood_by_stores",
           "mremap_grow_and_shrink", "signal_frames_on_cold_pages", "guard_over_cold_pages",
           "cold_shared_pages_match_a_model_in_several_processes"]
HAZARDS_THAT_THE_USUAL_FILTER_FORBIDS = ["guard_through_a_ring",
                                         "a_pipe_sees_writes_to_pages_that_it_took_before_paging_began"]


@pytest.fixture
def host(cluster):
    return cluster[0]


@pytest.fixture
def discovery(host, parent):
    host.configure(attach_under=str(parent.path))
    host.restart()


def spill(container):
    puppet = container.puppet()
    puppet.do("grow 96", "check")
    assert puppet.bytes_out() >= 24 * MIB
    return puppet


def listed(host):
    return host.status()["containers"]


@pytest.mark.parametrize("user_namespace", [False, True])
def test_an_annotated_container_outgrows_its_limit(host, start_under_runc, user_namespace):
    container = start_under_runc(LIMIT, ENABLED, user_namespace=user_namespace, unconfined=True)
    spill(container).do("write", "check")
    assert container.cgroup.limit_file.read_text() == f"{LIMIT}\n"
    wait_until(lambda: container.status(host)["swapped_bytes"] >= 24 * MIB, "the status shows it")
    with open(f"/proc/{container.cgroup.pids()[0]}/status") as status:
        assert "NoNewPrivs:\t0" in status.read()
    assert container.finish() == 0
    wait_until(lambda: not listed(host), "it is no longer listed")


def test_any_other_container_is_not_paged(host, start_under_runc):
    """That it is then killed at its limit shows in test_host.py, since a modelled host closes swap to nobody."""
    for annotations in ({}, {"spillway.enable": "false"}):
        start_under_runc(LIMIT, annotations).puppet().do("grow 1")
    assert not listed(host) and not host.status()["borrowers"]


def test_hazards_in_containers(start_under_runc):
    def start(name, **options):
        command = ["busybox", *(WITHOUT_RSEQ_ON_V1 or ["env"]), "hazards", name, 32]
        return name, start_under_runc(32 * MIB, ENABLED, command, user_namespace=True, **options)

    containers = [*map(start, HAZARDS), *(start(name, unconfined=True) for name in HAZARDS_THAT_THE_USUAL_FILTER_FORBIDS)]
    assert [name for name, container in containers if container.finish() != 0] == []


def test_a_container_waits_at_both_of_its_limits_and_can_be_stopped(host, start_under_runc):
    container = start_under_runc(LIMIT, {**ENABLED, "spillway.borrow-limit": "16M", "spillway.disk-limit": "8M"})
    container.puppet().send("grow 144")
    wait_until(lambda: container.status(host)["waiting"], "it waits for room")
    container.control("kill", container.name, "KILL")
    assert container.finish(seconds=20) == KILLED
    wait_until(lambda: not listed(host), "it is no longer listed")


def test_a_mistake_stops_the_container_from_starting(start_under_runc):
    for limit, annotations, complaint in [(None, {}, "has no memory limit"),
                                          (LIMIT, {"spillway.borrow-limit": "lots"}, "spillway.borrow-limit"),
                                          (LIMIT, {"spillway.borow-limit": "1G"}, "spillway.borow-limit"),
                                          (LIMIT, {"spillway.memory": "1Gi"}, "the resident size must be")]:
        container = start_under_runc(limit, {**ENABLED, **annotations})
        assert container.finish() != 0 and complaint in container.log()


def test_the_hook_waits_for_an_agent_that_is_restarting(host, start_under_runc):
    host.kill()
    container = start_under_runc(LIMIT, ENABLED)
    time.sleep(0.5)
    host.restart()
    spill(container)


def test_a_container_starts_if_the_agent_restarts_before_it_has_answered(host, start_under_runc, cleanup):
    relay = types.SimpleNamespace(socket=host.directory / "relay.sock")
    listener = cleanup.enter_context(socket.create_server(str(relay.socket), family=socket.AF_UNIX))
    listener.settimeout(30)
    container = start_under_runc(LIMIT, ENABLED, hook=relay)
    with listener.accept()[0] as hook, socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(host.socket))
        agent.sendall(hook.makefile("rb").readline())
        assert b"attached" in agent.makefile("rb").readline()
        host.restart()
        relay.socket.unlink()
        relay.socket.symlink_to(host.socket)
    spill(container)


def test_the_hook_explains_itself_to_a_person():
    result = subprocess.run([SPILLWAY, "hook"], input="", capture_output=True, text=True)
    assert result.returncode == 1
    assert "OCI runtime" in result.stderr


def test_exec_pause_and_update_work_while_paging(host, start_under_runc):
    container = start_under_runc(LIMIT, ENABLED)
    puppet = spill(container)
    puppet.send("churn")
    for _ in range(10):
        assert container.control("exec", container.name, "busybox", "id", "-u").stdout == "1000\n"
        container.control("pause", container.name)
        container.control("resume", container.name)
    container.control("update", "--memory", 4 * LIMIT, container.name)
    wait_until(lambda: container.cgroup.anonymous_and_shared_bytes() > LIMIT, "it uses the room")
    assert container.runtime.poll() is None
    assert "wrong data" not in container.log()


def test_a_restarted_container_is_paged_again(start_under_runc):
    container = start_under_runc(LIMIT, ENABLED)
    spill(container)
    os.kill(container.cgroup.pids()[0], signal.SIGKILL)
    container.finish()
    container.start()
    spill(container).do("grow 32", "check")


def test_the_hook_follows_no_symlink_in_a_containers_volume(start_under_runc, start_process, cleanup):
    """The volume lies over the path to the cgroup, and a sidecar keeps swapping a link in it."""
    public = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
    public.chmod(0o755)
    canary = public / "canary"
    canary.write_text("the host's own")
    canary.chmod(0o600)
    volume = public / "volume"
    for folder in ("plain", "trap"):
        (volume / folder).mkdir(parents=True)
        (volume / folder / ("memory.max" if V2 else "memory.limit_in_bytes")).touch()
    (volume / "trap/limit").symlink_to(canary)
    link = volume / ("cgroup" if V2 else "cgroup/memory")
    link.parent.mkdir(exist_ok=True)
    link.symlink_to(os.path.relpath(volume / "plain", link.parent))
    link.with_name("other").symlink_to(os.path.relpath(volume / "trap", link.parent))
    subprocess.run(["chown", "-hR", f"{USER}:{USER}", volume], check=True)
    start_process([PROGRAMS / "flip_link", link, link.with_name("other")])
    mounts = [{"destination": f"/sys/fs/{name}", "source": str(volume / name), "options": ["rbind"]}
              for name in ("", "plain", "trap")]
    annotations = {**ENABLED, "spillway.total": "128M"}
    for _ in range(20):
        assert start_under_runc(LIMIT, annotations, ["busybox", "true"], mounts=mounts).finish() == 0
    assert (canary.read_text(), canary.stat().st_mode & 0o777) == ("the host's own", 0o600)


@pytest.mark.usefixtures("discovery")
class TestAttachUnder:
    def test_limits_are_followed(self, host, start_under_runc):
        container = start_under_runc(None, {}, hook=None)
        puppet = container.puppet()
        assert not listed(host)
        container.control("update", "--memory", 2 * LIMIT, container.name)
        container.status(host)
        container.control("update", "--memory", LIMIT, container.name)
        spill(container)
        container.control("update", "--memory", 4 * LIMIT, container.name)
        wait_until(lambda: container.status(host)["limit_bytes"] == 4 * LIMIT, "the agent knows the new limit")
        puppet.do("check", "grow 48", "check")
        assert puppet.bytes_out() == 0

    def test_a_pod_is_not_a_container(self, host, parent, cleanup):
        pod = cleanup.enter_context(Cgroup.create(8 * LIMIT, parent))
        runtimes = [cleanup.enter_context(Cgroup.create(parent=pod)) for _ in range(2)]
        for container in [cleanup.enter_context(OciContainer(each, LIMIT, ["puppet"])) for each in runtimes]:
            container.status(host)
            spill(container)
        assert len(listed(host)) == 2

    def test_the_next_agent_finds_those_of_the_last_and_a_latecomer(self, host, start_under_runc):
        container = start_under_runc(LIMIT, {}, hook=None)
        container.status(host)
        puppet = spill(container)
        host.kill()
        puppet.do("write", "grow 32", "check")
        latecomer = start_under_runc(LIMIT, {}, hook=None)
        host.restart()
        latecomer.status(host)
        spill(latecomer)
        puppet.do("check")
        assert len(listed(host)) == 2

    def test_the_next_job_in_a_cgroup_is_paged_too(self, host, parent, cleanup, start_process):
        cgroup = cleanup.enter_context(Cgroup.create(LIMIT, parent))
        for _ in range(2):
            job = start_process(cgroup.wrap([PUPPET]))
            wait_until(lambda: job.pid in [each["pid"] for each in listed(host)], "it is listed")
            Puppet(job).do("grow 96", "check")
            job.communicate()

    def test_annotations_outrank_what_an_earlier_agent_has_found(self, host, parent, cleanup, start_process):
        cgroup = cleanup.enter_context(Cgroup.create(LIMIT, parent))
        first = start_process(cgroup.wrap(["cat"]))
        wait_until(lambda: listed(host), "it has been found")
        host.restart()
        state = {"id": "late", "pid": first.pid, "annotations": {**ENABLED, "spillway.memory": "48Mi"}}
        subprocess.run([SPILLWAY, "hook", "--agent", host.socket], input=json.dumps(state), text=True)
        wait_until(lambda: int(cgroup.limit_file.read_text()) == 48 * MIB, "its annotations apply")
