"""When pages are beyond reach the container stops visibly. It never reads a wrong byte."""

import contextlib
import os
import random
import signal
import time

import pytest

from harness import MIB, PAGE, process, wait_until
from harness.cgroup import Cgroup
from harness.puppet import PROGRAMS, PUPPET, Puppet, preloading, without_cgroups


def watchdogs(container, puppet):
    """The pager's own processes, which clean up after it."""
    found = set(process.children(container.pager.pid)) - set(puppet.cgroup.pids())
    assert found, "the pager has no watchdog"
    return found


def expect_stopped_without_a_wrong_byte(container, puppet):
    # The output ends only when every process that holds the pipe has died.
    outcome = container.finish(seconds=10)
    assert outcome.status == -signal.SIGKILL
    assert "wrong data" not in outcome.log
    wait_until(lambda: not puppet.cgroup.path.exists(), "the cgroup is removed")


def test_killing_the_pager_at_random_instants(cluster, contain):
    for _ in range(12):
        container = contain(32 * MIB, PUPPET)
        puppet = Puppet(container.pager)
        puppet.send("grow 48 churn")
        seconds = random.uniform(0, 1) ** 2
        print(f"killing the pager after {seconds:.4f} s")
        time.sleep(seconds)
        container.pager.kill()
        expect_stopped_without_a_wrong_byte(container, puppet)
    wait_until(lambda: cluster.lent_bytes() == 0, "the slabs are free")


def start_churning(contain):
    container = contain(32 * MIB, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("grow 48", "churn")
    time.sleep(random.uniform(0, 0.2))
    return container, puppet


def test_killing_the_pager_while_its_watchdog_is_slow(contain):
    for _ in range(5):
        container, puppet = start_churning(contain)
        slow = watchdogs(container, puppet)
        for pid in slow:
            os.kill(pid, signal.SIGSTOP)
        container.pager.kill()
        time.sleep(0.3)
        for pid in slow:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        expect_stopped_without_a_wrong_byte(container, puppet)


def kill_with_its_watchdog(container, puppet):
    """As `killall -9 spillway` does. Nobody is left to clean up, but no wrong byte may be read."""
    victims = [container.pager.pid, *watchdogs(container, puppet)]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in victims:
            os.kill(pid, number)
    time.sleep(0.3)
    puppet.cgroup.remove()
    expect_stopped_without_a_wrong_byte(container, puppet)


def test_killing_the_pager_and_its_watchdog_together(contain):
    for _ in range(5):
        kill_with_its_watchdog(*start_churning(contain))


@pytest.mark.parametrize("first", [(), ("confine",)], ids=["plain", "with_a_seccomp_filter"])
def test_killing_both_while_a_child_has_no_helper(contain, first):
    container = contain(32 * MIB, PUPPET, wrapper=preloading("slow_naming"))
    puppet = Puppet(container.pager)
    puppet.do(*first, "grow 48", "churn")
    wait_until(lambda: len(puppet.cgroup.pids()) > 1, "it has forked")
    kill_with_its_watchdog(container, puppet)


@pytest.mark.parametrize("wrapper", [(), without_cgroups("unified")], ids=["any", "version_1"])
def test_killing_the_pager_while_children_are_being_born(contain, wrapper):
    command = (PROGRAMS / "hazards", "threads_make_bare_forks_at_once", 32)
    container = contain(32 * MIB, *command, wrapper=(*wrapper, *preloading("slow_naming")))
    cgroup = Cgroup.of(wait_until(container.members, "the command runs")[0])
    wait_until(lambda: len(container.members()) > 1, "a child is born", interval=0.001)
    container.pager.kill()
    outcome = container.finish(seconds=10)
    assert outcome.status == -signal.SIGKILL and "FAILED" not in outcome.log
    wait_until(lambda: not cgroup.path.exists(), "the cgroup is removed")


def test_a_paused_pager_only_costs_time(spilling):
    container, puppet = spilling
    container.pager.send_signal(signal.SIGSTOP)
    puppet.send("grow 96 check")
    time.sleep(1)
    container.pager.send_signal(signal.SIGCONT)
    outcome = container.finish()
    assert (outcome.status, outcome.output.split()) == (0, ["ok", "ok"])


@pytest.mark.parametrize("protection", ["2", "3"])
def test_a_page_with_no_copy_left_raises_sigbus(cluster, contain, protection):
    container = contain(64 * MIB, PUPPET, protection=protection)
    puppet = Puppet(container.pager)
    puppet.do("pin", "grow 128")
    for harm in ("pause", "restart"):
        for donor in cluster.hosts[1:]:
            getattr(donor, harm)()

    verdict, _, address = puppet.ask("check").partition(" ")
    assert verdict == "SIGBUS"
    outcome = container.finish()
    assert outcome.status in (128 + signal.SIGBUS, -signal.SIGBUS)
    assert f"{int(address, 16) // PAGE * PAGE:x}" in outcome.log
    assert "wrong data" not in outcome.log


def test_a_lost_page_is_reported_though_its_sigbus_ends_the_job_at_once(cluster, contain):
    container = contain(32 * MIB, PUPPET, wrapper=(*preloading("faulty_userfaultfd"), "SLOW_POISON=1"))
    puppet = Puppet(container.pager)
    puppet.do("pin", "grow 64")
    for harm in ("pause", "restart"):
        for donor in cluster.hosts[1:]:
            getattr(donor, harm)()

    verdict, _, address = puppet.ask("check").partition(" ")
    assert verdict == "SIGBUS"
    outcome = container.finish()
    assert outcome.report["lost_pages"] > 0
    assert f"page {int(address, 16) // PAGE * PAGE:#x} of process" in outcome.log


def test_an_unchanged_page_is_sent_again_if_its_copies_were_lost_while_it_was_in(cluster, spilling):
    container, puppet = spilling
    puppet.cgroup.limit_file.write_text(str(192 * MIB))
    wait_until(lambda: puppet.ask("check") == "ok" and puppet.bytes_out() == 0, "all is back")
    for donor in cluster.hosts[1:]:
        donor.kill()
    wait_until(lambda: cluster[0].status()["borrowers"][0]["degraded_bytes"] > 0,
               "the volume has noticed")
    puppet.do("grow 192", "check")
    assert container.finish().report["lost_pages"] == 0
