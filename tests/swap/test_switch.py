"""Turning the machine's swap on and off."""

import re
from pathlib import Path

import pytest

from harness import MIB, machine_swap, spillway
from harness.container import Container
from harness.puppet import PUPPET, WITHOUT_SYS_RESOURCE, Puppet

pytestmark = pytest.mark.swap


def run_true(host):
    return host.command("run", "--memory", "64M", "--", "true", check=False)


def assert_off():
    assert not (machine_swap.FOLDER / "settings").exists()
    assert not [name for name in machine_swap.areas() if re.search("loop|ublk|nbd", name)]


@pytest.fixture
def puppet(cluster, cleanup):
    """It holds 128 MiB under a limit of 64."""
    container = cleanup.enter_context(Container(cluster[0], 64 * MIB, [PUPPET]))
    puppet = Puppet(container.process)
    puppet.do("grow 96", "memfd 32")
    assert sum(machine_swap.areas().values()) >= 64 * MIB
    return puppet


def test_swap_comes_with_the_first_container_and_borrows_nothing_yet(cluster):
    assert_off()
    before, written = len(machine_swap.areas()), machine_swap.pages_written()
    assert run_true(cluster[0]).returncode == 0
    assert len(machine_swap.areas()) == before + 4
    lent = cluster.lent_bytes()
    # A stranger's page can make its area lease the slack of volume.md: four stripes of two slabs.
    assert lent <= min(machine_swap.pages_written() - written, 4) * 4 * 2 * cluster[1].status()["slab_bytes"]


def test_a_second_host_is_told_who_has_the_swap(cluster):
    assert run_true(cluster[0]).returncode == 0
    second = run_true(cluster[1])
    assert second.returncode != 0
    assert f"host0 ({cluster[0].socket}) has it" in second.stderr


def test_cluster_down_brings_pages_home_from_paused_donors(cluster, puppet):
    for host in cluster.hosts:
        host.pause()
    spillway("cluster", "down", "--dir", cluster.directory)
    assert_off()
    puppet.do("check")


def test_swap_off_needs_no_agent_and_frees_every_slab(cluster, puppet):
    cluster[0].kill()
    spillway("swap", "off")
    assert_off()
    assert cluster.lent_bytes() == 0
    puppet.do("check")


def test_swap_off_gives_up_no_page_while_donors_are_silent(cluster, puppet):
    for donor in cluster.hosts[1:]:
        donor.pause()
    for _ in range(2):  # The first one's system calls are still waiting when the second begins.
        refused = spillway("swap", "off", check=False)
        assert refused.returncode != 0
        assert re.search("the swap stays on.* none has come back", refused.stderr)
    for donor in cluster.hosts[1:]:
        donor.resume()
    spillway("swap", "off")
    assert_off()
    puppet.do("check")


def test_swap_comes_back_for_the_next_container(cluster):
    assert run_true(cluster[0]).returncode == 0
    spillway("swap", "off")
    assert run_true(cluster[1]).returncode == 0


def test_the_server_outlives_its_agent(cluster, puppet):
    server = machine_swap.server_pid()
    cluster[0].kill()
    puppet.do("write", "check")
    cluster[0].restart()
    puppet.do("write", "check")
    assert machine_swap.server_pid() == server


def test_the_server_and_the_slabs_are_locked_in_memory(cluster, puppet):
    for pid in (machine_swap.server_pid(), cluster.fullest_donor().pid):
        mappings = re.findall(r"^Anonymous: +(\d+).*?^VmFlags:(.*?)$",
                              Path(f"/proc/{pid}/smaps").read_text(), re.MULTILINE | re.DOTALL)
        assert mappings
        assert all(size == "0" or "lo" in flags.split() for size, flags in mappings)


def test_only_a_modelled_host_does_without_privileges(start_cluster):
    cluster = start_cluster(engine="swap", wrapper=WITHOUT_SYS_RESOURCE)
    assert run_true(cluster[0]).returncode == 0
    assert "A modelled host goes on without" in cluster[0].log.read_text()
    spillway("swap", "off")

    cluster[0].configure(modelled=False)
    cluster[0].kill()
    refused = spillway("agent", "--config", cluster[0].config, wrapper=WITHOUT_SYS_RESOURCE,
                       check=False)
    assert refused.returncode != 0
    assert "CAP_SYS_RESOURCE" in refused.stderr
    assert_off()
