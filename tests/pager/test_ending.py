"""A pager stays for as long as any process needs it, wherever that is and however short of
descriptors the pager is. See programs/scenes/leaving.cc."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS, PUPPET, Puppet

LIMIT_MIB = 64
ROOMY_MIB = 256  # For the kernel's memory of hundreds of processes.


def scene(name, limit_mib=LIMIT_MIB, **settings):
    return ["env", *(f"{key}={value}" for key, value in settings.items()), PROGRAMS / "scenes", name,
            str(limit_mib)]


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False


@pytest.fixture
def start(cleanup):
    def popen(command):
        process = cleanup.enter_context(subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cleanup.callback(process.kill)
        return process

    return popen


@pytest.fixture
def attach(cluster, start):
    def to(cgroup, *options, wrapper=()):
        pager = start([*wrapper, SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup",
                       cgroup.path, "--announce", *options])
        assert pager.stdout.readline() == "attached\n"
        return pager

    return to


@pytest.fixture
def stray(contain, cleanup):
    """A container whose command has exited, and the id of the child that has left its cgroup."""
    elsewhere = cleanup.enter_context(Cgroup.create())
    container = contain(LIMIT_MIB * MIB, *scene("child_leaves_the_cgroup",
                                                ELSEWHERE=elsewhere.path / "cgroup.procs"))
    child = int(container.pager.stdout.readline())
    wait_until(lambda: not container.members(), "the command has exited")
    time.sleep(1)
    return container, child


def test_a_child_that_has_left_the_cgroup_keeps_its_pages(stray):
    outcome = stray[0].finish()
    assert (outcome.status, outcome.output) == (0, "right\n")


@pytest.mark.parametrize("harm", ["kill", "terminate"])
def test_such_a_child_ends_with_the_rest(stray, harm):
    container, child = stray
    getattr(container.pager, harm)()
    wait_until(lambda: not is_alive(child) and not container.running, "both have ended")
    assert "FAILED" not in container.log()


def test_a_process_that_is_moved_out_of_its_container_is_served_until_it_ends(attach, start, cleanup):
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT_MIB * MIB))
    elsewhere = cleanup.enter_context(Cgroup.create())
    pager = attach(cgroup)
    job = start(cgroup.wrap([PUPPET]))
    puppet = Puppet(job)
    puppet.do("grow 128")
    time.sleep(0.5)  # The pager has then seen the cgroup inhabited.
    (elsewhere.path / "cgroup.procs").write_text(str(puppet.pid))
    time.sleep(1)
    puppet.do("check")
    job.stdin.close()
    assert (job.wait(timeout=60), pager.wait(timeout=60)) == (0, 0)


@pytest.mark.parametrize("attempt", range(3))
def test_letting_go_misses_no_child(attach, start, cleanup, tmp_path, attempt):
    cgroup = cleanup.enter_context(Cgroup.create(1024 * MIB))
    crowded = ("taskset", "--cpu-list", str(min(os.sched_getaffinity(0))))
    pager = attach(cgroup, "--memory", f"{LIMIT_MIB}M")
    wait_until(lambda: int(cgroup.limit_file.read_text()) <= LIMIT_MIB * MIB, "the limit is lowered")
    job = start(cgroup.wrap([*crowded, *scene("memory_is_handed_from_child_to_child",
                                              STOP=tmp_path / "stop")]))
    assert job.stdout.readline() == "cold\n"
    for _ in range(10):
        pager.terminate()
        time.sleep(0.2)
    (tmp_path / "stop").touch()
    assert job.stdout.readline() == "right\n"
    pager.terminate()
    assert pager.wait(timeout=60) == 0


def with_descriptors(soft, hard=None):
    """A limit that the pager cannot raise."""
    return "setpriv", "--bounding-set=-sys_resource", "prlimit", f"--nofile={soft}:{hard or soft}"


def test_forks_go_on_when_descriptors_are_too_few_for_helpers(attach, start, cleanup):
    cgroup = cleanup.enter_context(Cgroup.create(ROOMY_MIB * MIB))
    pager = attach(cgroup, wrapper=with_descriptors(1024))
    job = start(cgroup.wrap(scene("many_workers", ROOMY_MIB, WORKERS=240)))
    assert job.communicate(timeout=60)[0] == "forked\nright\n"
    pager.terminate()
    assert pager.wait(timeout=60) == 0


def workers(contain, count, wrapper):
    return contain(ROOMY_MIB * MIB, *scene("many_workers", ROOMY_MIB, WORKERS=count), wrapper=wrapper)


def test_a_pager_of_many_processes_leaves_its_watchdog_some_descriptors(contain):
    container = workers(contain, 100, with_descriptors(128, 2048))
    assert container.pager.stdout.readline() == "forked\n"
    cgroup = Cgroup.of(container.members()[0])
    container.pager.kill()
    wait_until(lambda: not cgroup.path.exists(), "the cgroup is removed", seconds=20)


@pytest.fixture
def too_many_workers(contain):
    """Under a limit on descriptors that is too low even for their userfaultfds."""
    container = workers(contain, 300, with_descriptors(512))
    forked = container.pager.stdout.readline()
    return forked, container.finish(seconds=60)


@pytest.mark.idle
def test_a_pager_that_runs_out_of_descriptors_says_so_and_leaves_nothing(too_many_workers):
    _, outcome = too_many_workers
    assert outcome.status != 0
    assert "ulimit -Hn" in outcome.log and "FAILED" not in outcome.log


@pytest.mark.idle
@pytest.mark.xfail(reason="bug 46: each process takes two of its pager's descriptors",
                   raises=KnownFailure, strict=False)
def test_a_container_may_have_more_processes_than_its_pager_has_descriptors(too_many_workers):
    forked, outcome = too_many_workers
    known_failure_if("ulimit -Hn" in outcome.log and "FAILED" not in outcome.log and outcome.status != 0)
    assert (forked, outcome.status) == ("forked\n", 0)
