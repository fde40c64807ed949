"""The limit is real, and the pager does not hide the overflow in its own memory."""

import os
import signal
import time

import pytest

from harness import MIB, process, wait_until
from harness.cgroup import V2, Cgroup
from harness.puppet import PUPPET, Puppet

LIMIT = 64 * MIB


def test_the_kernel_enforces_the_limit(cluster, spilling):
    _, puppet = spilling
    puppet.do("check", "write")
    assert Cgroup.own().path in puppet.cgroup.path.parents
    assert int(puppet.cgroup.limit_file.read_text()) == LIMIT
    assert puppet.cgroup.peak_bytes() <= LIMIT
    assert puppet.cgroup.oom_kills() == 0
    assert cluster.lent_bytes() >= 2 * 64 * MIB


def test_the_pager_stays_small(spilling):
    container, puppet = spilling
    puppet.do("grow 512", "check")
    allowed = 32 * MIB + puppet.bytes_out() // 100
    outside = {container.pager.pid, *process.children(container.pager.pid)}
    assert sum(map(process.resident_bytes, outside - set(puppet.cgroup.pids()))) <= allowed
    assert container.finish().report["pager_peak_rss_bytes"] <= allowed


def test_what_the_pager_needs_beyond_that_counts_inside_the_limit(contain):
    """Scattered pages cost the pager as many records as 96 GiB of memory would."""
    limit, reserve = 512 * MIB, 32 * MIB
    container = contain(limit, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("scatter 49152", "grow 384", "check")
    allowed = 32 * MIB + puppet.bytes_out() // 100
    excess = process.resident_bytes(container.pager.pid) - allowed
    assert excess > reserve // 4
    wait_until(lambda: puppet.cgroup.uncached_bytes() + reserve + excess <= limit,
               "the container has made room for the pager", seconds=10)


@pytest.mark.skipif(V2, reason="only on cgroup v1 does a process wait at the limit")
def test_a_process_that_waits_at_the_limit_is_freed_though_its_page_cache_looks_like_room(contain):
    container = contain(LIMIT, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("pin-cache")
    watchdog = process.watchdog_of(container.pager.pid)  # It would keep the puppet from the limit.
    process.stop(container.pager.pid, watchdog)
    puppet.send("grow 96 check")
    wait_until(lambda: "under_oom 1" in puppet.cgroup.troubles(), "the puppet waits at the limit")
    container.pager.send_signal(signal.SIGCONT)
    wait_until(lambda: process.state(container.pager.pid) != "T", "the pager runs")
    os.kill(watchdog, signal.SIGCONT)
    outcome = container.finish(seconds=30)
    assert (outcome.status, outcome.output.split()) == (0, ["ok", "ok"])


def test_no_page_leaves_after_a_slow_page_out_if_the_limit_rose_meanwhile(cluster, spilling):
    _, puppet = spilling
    for donor in cluster[1:]:
        donor.pause()
    puppet.do("grow 2")
    time.sleep(0.1)
    puppet.cgroup.limit_file.write_text(str(4 * LIMIT))
    time.sleep(0.5)
    out = puppet.bytes_out()
    for donor in cluster[1:]:
        donor.resume()
    time.sleep(0.5)
    assert puppet.bytes_out() <= out


def test_an_idle_pager_uses_no_cpu(spilling):
    container, _ = spilling
    time.sleep(1)
    before = process.cpu_seconds(container.pager.pid)
    time.sleep(2)
    assert process.cpu_seconds(container.pager.pid) - before < 0.02


def test_a_program_within_its_limit_is_not_paged(cluster, contain):
    container = contain(4 * LIMIT, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("grow 64", "check")
    assert puppet.bytes_out() == 0
    assert cluster.lent_bytes() == 0
    assert container.finish().report["paged_out_bytes"] == 0


def test_shared_memory_beyond_the_limit_is_paged(contain):
    container = contain(LIMIT, PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("share 96", "check", "write", "check")
    assert puppet.bytes_out() >= 96 * MIB - LIMIT
    assert puppet.cgroup.peak_bytes() <= LIMIT
    assert container.finish(seconds=60).status == 0


def test_an_ended_container_leaves_nothing(cluster, spilling):
    container, puppet = spilling
    assert container.finish().status == 0
    assert not puppet.cgroup.path.exists()
    wait_until(lambda: cluster.lent_bytes() == 0, "the slabs are free")
