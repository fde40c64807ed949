"""Lent memory outlasts its agent, and nothing else."""

import os
import signal
from pathlib import Path

import pytest

from harness import MIB, Cluster, Device, process, spillway, wait_until
from harness.cgroup import Cgroup
from harness.checks import assert_same, needs_root
from harness.load import Load

pytestmark = needs_root

SIZE = 16 * MIB
FROM_MEMORY = {"hosts": 5, "lend": "256M", "slab": "2M", "protection": "3", "unsaved_limit": "1T"}


def bytes_in_memory(host):
    return sum(file.stat().st_blocks * 512 for file in host.slab_files())


def stop(hosts, how):
    for host in hosts:
        os.kill(host.pid, how)
    wait_until(lambda: not any(host.serving for host in hosts), "the agents have ended")


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGUSR2], ids=["killed", "upgraded"])
def test_every_agent_may_restart_at_once_under_load(start_cluster, how):
    cluster = start_cluster(**FROM_MEMORY)
    with Load(cluster.hosts, SIZE, processes=2, rate=2000) as load:
        load.fill()
        for _ in range(3):
            stop(cluster.hosts, how)
            for host in cluster.hosts:
                host.start()
            wait_until(lambda: load.report()["degraded_bytes"] == 0, "every copy is back")
        load.verify()
        assert (load.wrong_pages, load.lost_pages) == (0, 0)
    assert not any(host.status()["saved_bytes"] for host in cluster.hosts)


def test_a_restart_of_every_agent_leaves_nothing_to_repair(start_cluster, start_device):
    cluster = start_cluster(**FROM_MEMORY)
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)  # Or it would move pages to those that are back first.
    stop(cluster.hosts, signal.SIGKILL)
    for host in cluster.hosts:
        host.start()
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "every copy is back")
    for status in (host.status() for host in cluster.hosts):
        assert (status["written_bytes"], status["parked_bytes"]) == (0, 0)


@pytest.mark.threaded
def test_the_next_agent_reclaims_what_the_last_has_lent(start_cluster, start_device):
    borrower, donor, other = start_cluster(hosts=3, slab="2M", unsaved_limit="1T")
    device = start_device(borrower, SIZE)
    data = device.fill()
    donor.start()
    assert bytes_in_memory(donor) >= SIZE
    device.process.send_signal(signal.SIGSTOP)
    donor.reclaim()
    assert donor.slab_files() == []
    donor.start()
    other.wipe()
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


@pytest.mark.parametrize("how, changes", [(signal.SIGTERM, {}), (signal.SIGUSR2, {"slab": "4M"})],
                         ids=["for good", "for another slab size"])
def test_an_agent_that_nobody_takes_over_from_saves_and_frees(start_cluster, start_device, how, changes):
    borrower, *donors = start_cluster(hosts=3, slab="2M", unsaved_limit="1T")
    device = start_device(borrower, SIZE)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    for donor in donors:
        donor.configure(**changes)
    stop(donors, how)
    assert [donor.slab_files() for donor in donors] == [[], []]
    for donor in donors:
        donor.start()
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


def test_settings_that_would_cost_pages_are_refused(start_cluster, start_device):
    borrower, *donors = start_cluster(hosts=3, slab="2M", unsaved_limit="1T")
    device = start_device(borrower, SIZE)
    data = device.fill()
    stop(donors, signal.SIGKILL)
    donors[0].configure(slab="4M")
    refusal = spillway("agent", "--config", donors[0].config, check=False, timeout=20)
    assert refusal.returncode == 1 and f"`slab = {2 * MIB}`" in refusal.stderr
    donors[0].configure(slab="2M")
    donors[0].start()
    assert_same(device.read(), data)


def test_an_agent_with_a_memory_limit_leaves_room_for_its_successors():
    with Cgroup.create(limit=128 * MIB) as cgroup, Cluster(hosts=3, lend="1G", slab="2M") as cluster:
        borrower, donor, _ = cluster
        donor.restart(cgroup.wrap([]))
        with Device(borrower, 160 * MIB) as device:
            data = device.fill()
            assert 64 * MIB <= donor.lent_bytes() <= 112 * MIB
            donor.start(cgroup.wrap([]))
            assert donor.lent_bytes() >= 64 * MIB
            assert_same(device.read(), data)
        assert cgroup.oom_kills() == 0


@pytest.mark.parametrize("end", ["down", "killed", "deleted"])
def test_a_cluster_leaves_no_memory_or_mount_behind(end):
    with Cluster(hosts=3, slab="2M") as cluster:
        keeper = int((cluster.directory / "memory.pid").read_text())
        device = (cluster[1].directory / "slab-memory").stat().st_dev
        assert f" {os.major(device)}:{os.minor(device)} " not in Path("/proc/self/mountinfo").read_text()
        stop(cluster.hosts, signal.SIGKILL)
        if end == "down":
            spillway("cluster", "down", "--dir", cluster.directory)
        elif end == "killed":
            os.kill(keeper, signal.SIGKILL)
        else:
            (cluster.directory / "memory.pid").unlink()
        wait_until(lambda: process.state(keeper) is None, "the memory's last holder has ended")
        cluster[1].start()
        assert "will not outlast this agent" in cluster[1].log.read_text()
