"""A pager that is paused costs only time. One that is killed with its watchdog leaves nothing behind."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from harness import MIB, SPILLWAY, process, wait_until
from harness.cgroup import V2, Cgroup
from harness.checks import KnownFailure, known_failure_if
from harness.puppet import PROGRAMS, PUPPET, Puppet, preloading

LIMIT = 256 * MIB


def freezer_of(puppet):
    lines = Path(f"/proc/{puppet.pid}/cgroup").read_text().splitlines()
    return next((line for line in lines if ":freezer:" in line), lines[-1])


def is_frozen(puppet):
    if V2:
        return "frozen 1" in (puppet.cgroup.path / "cgroup.events").read_text()
    return "spillway-frozen" in freezer_of(puppet)


def is_want_of_memory(container):
    outcome = container.finish()
    return re.search(r"Bad address|Cannot allocate|read \d+ bytes of", outcome.log) or outcome.status == -signal.SIGKILL


def load_during_a_pause(container, puppet, command, also=()):
    process.stop(container.pager.pid, *also)
    puppet.send(command, "check")
    time.sleep(1)
    for pid in (container.pager.pid, *also):
        os.kill(pid, signal.SIGCONT)
    answers = [container.pager.stdout.readline() for _ in range(2)]
    known_failure_if(also and answers != ["ok\n"] * 2 and is_want_of_memory(container))
    assert answers == ["ok\n"] * 2


@pytest.mark.alone
@pytest.mark.parametrize("grown", [32, 300], ids=["far from the limit", "paged"])
@pytest.mark.parametrize("load", ["load", "load-by-parts"])
def test_no_call_fails_at_the_limit_while_the_pager_is_paused(contain, load, grown):
    container = contain(LIMIT, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do(f"grow {grown}")
    before = freezer_of(puppet)
    load_during_a_pause(container, puppet, f"{load} 300")
    assert freezer_of(puppet) == before
    assert container.finish().status == 0


@pytest.mark.xfail(reason="bug 49: nobody holds a container whose pager and watchdog both stand still",
                   raises=KnownFailure, strict=False)
def test_no_call_fails_while_the_watchdog_is_paused_too(contain):
    container = contain(LIMIT, PUPPET)
    puppet = Puppet(container.pager)
    load_during_a_pause(container, puppet, "load-by-parts 300", [process.watchdog_of(container.pager.pid)])


def test_a_cgroup_namespace_has_its_usual_root_though_the_pager_was_paused(contain, cleanup):
    container = contain(32 * MIB, PROGRAMS / "scenes", "cgroup_namespace_is_made_while_the_pager_is_paused", 32)
    cloner = int(container.pager.stdout.readline())
    cgroup = Cgroup.of(cloner)

    def moved_threads():
        return {int(file.parent.name) for file in Path(f"/proc/{cloner}/task").glob("*/cgroup")
                if "spillway-frozen" in file.read_text()}

    def freeze_has_begun():
        return (cgroup.path / "cgroup.freeze").read_text() == "1\n" if V2 else moved_threads()

    def clone_waits():
        return "userfaultfd" in Path(f"/proc/{cloner}/wchan").read_text()

    process.stop(container.pager.pid)
    cleanup.callback(container.pager.send_signal, signal.SIGCONT)
    print(file=container.pager.stdin, flush=True)
    wait_until(lambda: clone_waits() or freeze_has_begun(), "it waits for the pager")
    waited_first = clone_waits() and not freeze_has_begun()
    with subprocess.Popen(cgroup.wrap([PUPPET]), text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.DEVNULL) as grower:
        try:
            print("grow 32", file=grower.stdin, flush=True)
            wait_until(freeze_has_begun, "the watchdog freezes it")
            # Or else the clone races the thaw, which it mostly loses.
            wait_until(lambda: not waited_first or cloner not in moved_threads(), "it is left out", 10)
        finally:
            container.pager.send_signal(signal.SIGCONT)
            grower.kill()
    print(file=container.pager.stdin, flush=True)
    assert container.finish(30).status == 0


def test_a_rings_request_outlasts_a_freeze(contain):
    container = contain(32 * MIB, PROGRAMS / "scenes", "request_waits_in_a_ring_for_a_line", 32)
    waiter = SimpleNamespace(pid=int(container.pager.stdout.readline()))
    waiter.cgroup = Cgroup.of(waiter.pid)
    wait_until(lambda: any("pipe" in file.read_text() for file in Path(f"/proc/{waiter.pid}/task").glob("*/wchan")),
               "the worker waits")
    process.stop(container.pager.pid)
    with subprocess.Popen(waiter.cgroup.wrap([PUPPET]), text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.DEVNULL) as grower:
        try:
            print("grow 32", file=grower.stdin, flush=True)
            wait_until(lambda: is_frozen(waiter), "the watchdog freezes it", 10)
            time.sleep(0.2)
            print(file=container.pager.stdin, flush=True)
        finally:
            container.pager.send_signal(signal.SIGCONT)
            grower.kill()
    outcome = container.finish(30)
    if outcome.status != 0 and "the request gave -4" in outcome.log:
        pytest.xfail("bug 151: a freezer interrupts a ring's worker")
    assert outcome.status == 0


def kill_both(pager):
    both = pager, process.watchdog_of(pager)
    process.stop(*both)
    for pid in both:
        os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("victims", ["the pager", "both"])
def test_a_frozen_container_ends_with_its_paused_pager(contain, victims):
    container = contain(LIMIT, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("grow 300")
    process.stop(container.pager.pid)
    puppet.send("grow 300")
    wait_until(lambda: is_frozen(puppet), "the watchdog has frozen it", 10)
    name = f"spillway-frozen-{puppet.cgroup.path.stat().st_ino}"
    kill_both(container.pager.pid) if victims == "both" else container.pager.kill()
    wait_until(lambda: not puppet.cgroup.path.exists(), "the cgroup is removed", 20)
    assert not any(name in folders for _, folders, _ in os.walk("/sys/fs/cgroup"))


def test_no_child_is_left_hanging_when_both_are_killed(contain):
    container = contain(32 * MIB, PUPPET, wrapper=preloading("slow_naming"))
    puppet = Puppet(container.pager)
    puppet.do("grow 48", "churn")
    wait_until(lambda: len(puppet.cgroup.pids()) > 1, "it has forked")
    kill_both(container.pager.pid)
    try:
        wait_until(lambda: not puppet.cgroup.path.exists(), "the agent has removed the cgroup", 20)
    finally:
        puppet.cgroup.remove()
    assert "wrong data" not in container.finish().log


@pytest.mark.parametrize("grown", [1, 400], ids=["never entered", "paged"])
def test_the_next_agent_puts_the_limit_back_when_all_three_are_killed(cleanup, cluster, grown):
    total = 4 * LIMIT
    cgroup = cleanup.enter_context(Cgroup.create(total))
    throttle = cgroup.path / ("memory.high" if V2 else "memory.oom_control")
    before = throttle.read_text().splitlines()[0]
    pipes = cleanup.enter_context(subprocess.Popen(
        cgroup.wrap([PUPPET]), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    puppet = Puppet(pipes)
    pager = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path, "--memory", "256M"]))
    cleanup.callback(pager.kill)
    wait_until(lambda: int(cgroup.limit_file.read_text()) == LIMIT, "the limit is the resident size")
    puppet.do(f"grow {grown}")
    cluster[0].kill()
    kill_both(pager.pid)
    cluster[0].restart()
    wait_until(lambda: int(cgroup.limit_file.read_text()) == total, "the limit is back", 10)
    assert throttle.read_text().splitlines()[0] == before
    if grown == 1:
        puppet.do("grow 300", "check")
    else:
        assert not cgroup.pids()


@pytest.mark.parametrize("job", ["new", "queued"])
def test_the_next_agent_spares_a_later_job_in_the_same_cgroup(cleanup, cluster, job):
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT))

    def start(command):
        started = cleanup.enter_context(subprocess.Popen(
            command, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        cleanup.callback(started.kill)
        return started

    queued = start(["sh", "-c", 'read _ && exec "$@"', "sh", *cgroup.wrap([PUPPET])])
    first = start(cgroup.wrap([PUPPET]))
    puppet = Puppet(first)
    pager = start([SPILLWAY, "attach", "--announce", "--agent", cluster[0].socket, "--cgroup", cgroup.path])
    assert pager.stdout.readline() == "attached\n"
    puppet.do(f"grow {2 * LIMIT // MIB}")
    cluster[0].kill()
    kill_both(pager.pid)
    first.kill()
    first.wait()
    time.sleep(0.05)  # Start times are in ticks.
    if job == "queued":
        print(file=queued.stdin, flush=True)
    later = Puppet(queued if job == "queued" else start(cgroup.wrap([PUPPET])))
    cluster[0].restart()
    wait_until(lambda: "cleaned up" in cluster[0].log.read_text(), "the agent has cleaned up")
    assert queued.poll() is None
    later.do("grow 1", "check")
