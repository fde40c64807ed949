"""Containers under runc get pagers: through the OCI hook, or because the agent finds them."""

import json
import os
import signal
import socket
import subprocess
import time
import types

import pytest

from harness import MIB, SPILLWAY, process, wait_until
from harness.cgroup import Cgroup
from harness.oci import OciContainer
from harness.puppet import PUPPET, Puppet

LIMIT = 96 * MIB
ENABLED = {"spillway.enable": "true"}
KILLED = 128 + signal.SIGKILL
HAZARDS = ["fork_and_both_write", "exec_forgets_pages", "thread_stacks", "flood_by_stores",
           "mremap_grow_and_shrink", "signal_frames_on_cold_pages", "guard_over_cold_pages",
           "cold_shared_pages_match_a_model_in_several_processes"]


@pytest.fixture
def host(cluster):
    return cluster[0]


@pytest.fixture
def parent(host, cleanup):
    """The cgroup that the containers go in."""
    return cleanup.enter_context(Cgroup.create())


@pytest.fixture
def start(parent, cleanup):
    def start(command=("puppet",), limit=LIMIT, **options):
        return cleanup.enter_context(OciContainer(parent, limit, command, **options))

    return start


@pytest.fixture
def discovery(host, parent):
    host.configure(attach_under=str(parent.path))
    host.restart()


def spill(container):
    puppet = container.puppet()
    puppet.do("grow 144", "check")
    assert puppet.bytes_out() >= 48 * MIB
    return puppet


def pagers(host):
    return [borrower["pid"] for borrower in host.status()["borrowers"]]


@pytest.mark.parametrize("user_namespace", [False, True])
def test_an_annotated_container_outgrows_its_limit(cluster, host, start, user_namespace):
    container = start(hook=host, annotations=ENABLED, user_namespace=user_namespace)
    spill(container).do("write", "check")
    assert container.cgroup.limit_file.read_text() == f"{LIMIT}\n"
    assert container.borrower(host)["remote_bytes"] >= 48 * MIB
    pager = container.borrower(host)["pid"]
    assert container.finish() == 0
    wait_until(lambda: not os.path.exists(f"/proc/{pager}"), "the pager has been reaped")
    wait_until(lambda: cluster.lent_bytes() == 0, "the slabs are free")


@pytest.mark.parametrize("annotations", [{}, {"spillway.enable": "false"}])
def test_any_other_container_is_killed_as_before(host, start, annotations):
    container = start(hook=host, annotations=annotations)
    assert container.puppet().ask("grow 144") == ""
    assert container.finish() == KILLED


@pytest.mark.parametrize("hazard", HAZARDS)
def test_hazard_in_a_container(host, start, hazard):
    container = start(["hazards", hazard, LIMIT // MIB], hook=host, annotations=ENABLED,
                      user_namespace=True)
    assert container.finish() == 0


@pytest.mark.parametrize("user_namespace", [False, True])
def test_a_container_that_uses_io_uring_is_paged(host, start, user_namespace):
    container = start(["hazards", "guard_through_a_ring", LIMIT // MIB], hook=host,
                      annotations=ENABLED, user_namespace=user_namespace, unconfined=True)
    assert container.finish() == 0


def test_the_hook_refuses_vmsplice_from_the_start(host, start):
    hazard = "a_pipe_sees_writes_to_pages_that_it_took_before_paging_began"
    container = start(["hazards", hazard, LIMIT // MIB], hook=host, annotations=ENABLED, unconfined=True)
    assert container.finish() != 0 and "Function not implemented" in container.log()


def test_the_hook_spares_a_container_no_new_privs(host, start):
    container = start(hook=host, annotations=ENABLED, unconfined=True)
    spill(container).do("guard", "check")
    with open(f"/proc/{container.cgroup.pids()[0]}/status") as status:
        assert "NoNewPrivs:\t0" in status.read()


@pytest.mark.parametrize("wish", ["true", "false"])
def test_trust_in_io_uring_reaches_the_pager(host, start, wish):
    container = start(hook=host, annotations={**ENABLED, "spillway.trust-io-uring": wish})
    with open(f"/proc/{container.borrower(host)['pid']}/cmdline") as arguments:
        assert ("--trust-io-uring" in arguments.read()) == (wish == "true")


def test_an_annotation_can_only_lower_the_agents_cap_on_cpus(host, start):
    host.configure(pager_cpus="1.5")
    host.restart()
    for wish, cap in (None, "1.5"), ("250m", "0.25"), ("2", "1.5"):
        container = start(hook=host, annotations=ENABLED | ({"spillway.pager-cpus": wish} if wish else {}))
        with open(f"/proc/{container.borrower(host)['pid']}/cmdline") as arguments:
            assert f"--pager-cpus={cap}\0" in arguments.read()


def test_what_exceeds_the_borrow_limit_goes_to_disk(cluster, host, start):
    container = start(hook=host, annotations={
        **ENABLED, "spillway.borrow-limit": "24Mi", "spillway.protection": "3"})
    spill(container)
    assert 0 < cluster.lent_bytes() <= 24 * MIB
    assert container.borrower(host)["disk_bytes"] >= 24 * MIB
    assert container.borrower(host)["protection"] == "3"


def test_a_container_waits_at_both_limits_and_can_be_stopped(host, start):
    container = start(hook=host, annotations={
        **ENABLED, "spillway.borrow-limit": "16M", "spillway.disk-limit": "8M"})
    container.puppet().send("grow 144")
    wait_until(lambda: container.borrower(host)["waiting_for_room"], "it waits for room")
    assert container.borrower(host)["disk_bytes"] <= 8 * MIB
    container.control("kill", container.name, "KILL")
    assert container.finish(seconds=20) == KILLED
    wait_until(lambda: not pagers(host), "the pager has ended")


@pytest.mark.parametrize("limit, annotations, complaint", [
    (None, {}, "has no memory limit"),
    (LIMIT, {"spillway.borrow-limit": "lots"}, "spillway.borrow-limit"),
    (LIMIT, {"spillway.borow-limit": "1G"}, "spillway.borow-limit")])
def test_a_mistake_stops_the_container_from_starting(host, start, limit, annotations, complaint):
    container = start(limit=limit, hook=host, annotations={**ENABLED, **annotations})
    assert container.finish() != 0
    assert complaint in container.log()


def test_the_hook_waits_for_an_agent_that_is_restarting(host, start):
    host.kill()
    container = start(hook=host, annotations=ENABLED)
    time.sleep(0.5)
    host.restart()
    spill(container)


def test_a_container_starts_if_the_agent_restarts_before_it_has_answered(host, start, cleanup):
    relay = types.SimpleNamespace(socket=host.directory / "relay.sock")
    listener = cleanup.enter_context(socket.create_server(str(relay.socket), family=socket.AF_UNIX))
    listener.settimeout(30)
    container = start(hook=relay, annotations=ENABLED)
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


def test_exec_pause_and_update_work_while_paging(host, start):
    container = start(hook=host, annotations=ENABLED)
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


def test_a_restarted_container_gets_a_new_pager(host, start):
    container = start(hook=host, annotations=ENABLED)
    spill(container)
    old_pager = container.borrower(host)["pid"]
    os.kill(old_pager, signal.SIGSTOP)  # So that it never sees the cgroup's path empty.
    os.kill(container.cgroup.pids()[0], signal.SIGKILL)
    container.finish()
    container.start()
    puppet = spill(container)
    os.kill(old_pager, signal.SIGCONT)
    wait_until(lambda: not process.state(old_pager), "the old pager has ended")
    puppet.do("grow 96", "check")


@pytest.mark.usefixtures("discovery")
class TestAttachUnder:
    def test_limits_are_followed(self, host, start):
        container = start(limit=None)
        puppet = container.puppet()
        assert not pagers(host)

        container.control("update", "--memory", 2 * LIMIT, container.name)
        container.borrower(host)
        container.control("update", "--memory", LIMIT, container.name)
        spill(container)

        container.control("update", "--memory", 4 * LIMIT, container.name)
        time.sleep(0.5)
        puppet.do("check", "grow 48", "check")
        assert puppet.bytes_out() == 0

    def test_a_pod_is_not_a_container(self, host, parent, cleanup):
        pod = cleanup.enter_context(Cgroup.create(8 * LIMIT, parent))
        runtimes = [cleanup.enter_context(Cgroup.create(parent=pod)) for _ in range(2)]
        containers = [cleanup.enter_context(OciContainer(each, LIMIT, ["puppet"]))
                      for each in runtimes]
        for container in containers:
            container.borrower(host)
            spill(container)
        assert len(pagers(host)) == 2

    def test_pagers_outlive_the_agent(self, host, start):
        container = start()
        pager = container.borrower(host)["pid"]
        puppet = spill(container)
        os.killpg(host.pid, signal.SIGKILL)
        puppet.do("write", "grow 48", "check")
        latecomer = start()
        host.restart()
        assert container.borrower(host)["pid"] == pager
        latecomer.borrower(host)
        spill(latecomer)
        puppet.do("check")
        assert len(pagers(host)) == 2
        assert "has a pager already" not in host.log.read_text()

    def test_a_pager_that_lets_go_is_replaced(self, host, start):
        container = start()
        puppet = container.puppet()
        old_pager = container.borrower(host)["pid"]
        os.kill(old_pager, signal.SIGTERM)
        wait_until(lambda: pagers(host) not in ([], [old_pager]), "there is a new pager")
        spill(container)
        puppet.do("check")

    def test_annotations_outrank_the_defaults(self, host, start):
        container = start(hook=host, annotations={**ENABLED, "spillway.protection": "3"})
        spill(container)
        assert [borrower["protection"] for borrower in host.status()["borrowers"]] == ["3"]


@pytest.mark.alone
def test_the_next_job_in_a_cgroup_gets_its_pager_at_once(discovery, host, parent, cleanup):
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT, parent))
    waits = []
    for _ in range(3):
        with subprocess.Popen(cgroup.wrap(["cat"]), stdin=subprocess.PIPE):
            began = time.monotonic()
            wait_until(lambda: pagers(host), "it has a pager")
            waits.append(time.monotonic() - began)
            time.sleep(1.1)  # The agent has then just searched, and found the cgroup claimed.
        wait_until(lambda: not pagers(host), "the pager has left")
        time.sleep(0.05)
    assert min(waits[1:]) < 0.3


@pytest.mark.alone
def test_the_next_job_does_not_wait_for_the_last_ones_silent_donor(discovery, cluster, parent, cleanup):
    """A pager that leaves gives that donor 0.2 s."""
    host, donor = cluster[0], cluster[1]
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT, parent))
    cleanup.callback(donor.resume)

    def await_log(text, times):
        wait_until(lambda: host.log.read_text().count(text) >= times, f"it says {text}", interval=0.005)

    waits = []
    for earlier in range(4):
        with subprocess.Popen(cgroup.wrap([PUPPET]), text=True, stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE) as job:
            began = time.monotonic()
            await_log("attached to", earlier + 1)
            waits.append(time.monotonic() - began)
            donor.resume()
            Puppet(job).do("grow 120", "check")
            time.sleep(1)
            donor.pause()
        await_log("the container has ended", earlier + 1)
    print(waits)
    assert min(waits[1:]) < 0.15


@pytest.mark.xfail(reason="bug 218: no freezer takes a system call that waits for a page", strict=False)
def test_a_container_can_be_paused_while_a_call_waits_for_a_page(start, host, cleanup):
    container = start("busybox dd if=/dev/zero of=/dev/null bs=150M".split(), hook=host, annotations=ENABLED)
    pager = container.borrower(host)["pid"]
    time.sleep(2)
    cleanup.callback(container.control, "resume", container.name, check=False)
    cleanup.callback(os.kill, pager, signal.SIGCONT)
    process.stop(pager)
    time.sleep(0.5)
    container.control("pause", container.name)


def test_the_hook_replaces_a_pager_that_an_earlier_agent_has_started(discovery, host, parent, cleanup):
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT, parent))
    first = cleanup.enter_context(subprocess.Popen(cgroup.wrap(["cat"]), stdin=subprocess.PIPE))
    wait_until(lambda: pagers(host), "it has a pager")
    host.restart()
    state = {"id": "late", "pid": first.pid, "annotations": {**ENABLED, "spillway.memory": "64Mi"}}
    subprocess.run([SPILLWAY, "hook", "--agent", host.socket], input=json.dumps(state), text=True)
    wait_until(lambda: int(cgroup.limit_file.read_text()) == 64 * MIB, "its annotations apply")
