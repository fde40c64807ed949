"""`spillway attach` takes over a running container, and lets go of it."""

import subprocess
import time
from pathlib import Path

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.puppet import PROGRAMS, PUPPET, WITHOUT_SYS_RESOURCE, Puppet, kernel_has_guards, preloading

LIMIT = 96 * MIB
WITHOUT_SYS_ADMIN = ("setpriv", "--bounding-set=-sys_admin")  # As Docker starts a program.
SETTINGS = ("memory.oom_control", "memory.high", "memory.swappiness", "memory.swap.max")


@pytest.fixture
def puppet(cleanup, tmp_path, request):
    """Runs in a cgroup that Spillway did not make, at half its limit, under any given wrapper."""
    command = [*getattr(request, "param", ()), PUPPET]
    log = cleanup.enter_context((tmp_path / "puppet.log").open("w+"))
    cgroup = cleanup.enter_context(Cgroup.create(LIMIT))
    pipes = cleanup.enter_context(subprocess.Popen(
        cgroup.wrap(command), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True))
    cleanup.callback(pipes.kill)
    puppet = Puppet(pipes)
    puppet.do("grow 48")
    yield puppet
    assert "wrong data" not in (tmp_path / "puppet.log").read_text()


@pytest.fixture
def attach(cluster, puppet, cleanup, tmp_path):
    """Starts a pager for the puppet, and returns it once its agent lists it."""
    log = cleanup.enter_context((tmp_path / "pager.log").open("w"))
    cleanup.callback(lambda: print((tmp_path / "pager.log").read_text()))

    def start(*options, wrapper=()):
        command = [*wrapper, SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup",
                   puppet.cgroup.path]
        pager = cleanup.enter_context(subprocess.Popen([*command, *options], stderr=log))
        cleanup.callback(pager.kill)
        wait_until(lambda: pager.pid in [each["pid"] for each in cluster[0].status()["borrowers"]],
                   "the agent lists the pager")
        return pager

    return start


def settings(cgroup):
    return {name: (cgroup.path / name).read_text() for name in SETTINGS
            if (cgroup.path / name).exists()}


def let_go(pager, puppet):
    puppet.cgroup.limit_file.write_text(str(8 * LIMIT))
    pager.terminate()
    assert pager.wait(timeout=60) == 0
    assert puppet.bytes_out() == 0
    puppet.do("check")


def test_takes_over_and_lets_go(cluster, puppet, attach):
    before = settings(puppet.cgroup)
    pager = attach()
    puppet.do("grow 96", "check", "write")
    assert puppet.bytes_out() >= 48 * MIB
    assert puppet.cgroup.peak_bytes() <= LIMIT

    let_go(pager, puppet)
    puppet.do("write", "grow 16", "check")
    assert settings(puppet.cgroup) == before
    wait_until(lambda: puppet.cgroup.pids() == [puppet.pid], "no helper is left")
    wait_until(lambda: cluster.lent_bytes() == 0, "the slabs are free")


def test_takes_over_shared_memory_and_lets_go_of_it(puppet, attach):
    puppet.do("share 16")
    pager = attach()
    puppet.do("share 128", "check")
    assert puppet.bytes_out() > 64 * MIB  # More than there is of private memory.
    let_go(pager, puppet)
    puppet.do("write", "check")


def test_takes_over_a_second_time(puppet, attach):
    for limit in (LIMIT, 2 * LIMIT):
        puppet.cgroup.limit_file.write_text(str(limit))
        pager = attach()
        puppet.do("grow 96", "check")
        assert puppet.bytes_out() >= 48 * MIB
        let_go(pager, puppet)


@pytest.mark.parametrize("puppet", [(), WITHOUT_SYS_ADMIN], indirect=True, ids=["root", "confined"])
def test_a_guard_over_cold_pages_does_not_bring_them_back(puppet, attach, tmp_path):
    attach()
    puppet.do("grow 96", "guard", "check")
    restricted = "NoNewPrivs:\t1" in Path(f"/proc/{puppet.pid}/status").read_text()
    assert restricted == ("no_new_privs" in (tmp_path / "pager.log").read_text())


with_guards = pytest.mark.skipif(not kernel_has_guards(), reason="this kernel has no guard regions")


@pytest.mark.parametrize("way, reason", [
    *(pytest.param(ring, "--trust-io-uring", marks=with_guards)
      for ring in ("ring", "ring-mapped", "ring-hidden")),
    ("twin", "shares its memory"), ("userfaultfd", "a userfaultfd of its own"),
    ("userfaultfd-away", "a userfaultfd of its own"), ("pagemap", "reads page tables")])
def test_a_process_that_paging_could_deceive_is_not_paged(puppet, attach, tmp_path, way, reason):
    puppet.do(way)
    attach()
    puppet.do("grow 32")
    wait_until(lambda: reason in (tmp_path / "pager.log").read_text(), "the pager explains",
               seconds=10)
    assert puppet.bytes_out() == 0
    assert " r-xp 00000000 00:00 0 \n" not in Path(f"/proc/{puppet.pid}/maps").read_text(), (
        "a helper has left its code behind")


@pytest.mark.parametrize("way, remedy", [
    ("new-pids", "unshare --fork"), ("no-threads", "RLIMIT_NPROC"),
    pytest.param("ring", "annotation spillway.trust-io-uring", marks=with_guards)])
def test_a_process_that_cannot_be_entered_is_told_the_remedy(puppet, attach, tmp_path, way, remedy):
    puppet.do(way)
    attach(wrapper=WITHOUT_SYS_RESOURCE)
    puppet.do("grow 32")
    wait_until(lambda: remedy in (tmp_path / "pager.log").read_text(), "the pager explains",
               seconds=10)


@pytest.mark.lengthy
def test_if_such_a_process_fills_the_limit_the_last_message_has_the_remedy(puppet, attach, tmp_path):
    puppet.do("no-threads")
    pager = attach(wrapper=WITHOUT_SYS_RESOURCE)
    puppet.send("grow 96")
    assert pager.wait(timeout=90) == 0
    last = [line for line in (tmp_path / "pager.log").read_text().splitlines()
            if "error" in line or "critical" in line][-1]
    assert "killing the container" in last and f"{puppet.pid}: " in last and "RLIMIT_NPROC" in last
    assert "raise the limit" not in last


def test_a_process_whose_filter_kills_for_io_uring_is_paged(puppet, attach):
    puppet.do("confine")
    attach()
    puppet.do("grow 96", "guard", "check")
    assert puppet.bytes_out() >= 48 * MIB


def test_a_trusted_process_with_an_io_uring_is_paged(puppet, attach):
    puppet.do("ring")
    attach("--trust-io-uring")
    puppet.do("grow 96", "ring", "check")
    assert puppet.bytes_out() >= 48 * MIB


def test_with_room_to_spare_a_child_that_execs_as_it_is_seized_is_left_alone(puppet, attach):
    attach(wrapper=preloading("late_seizing"))
    puppet.do("grow 96")
    puppet.cgroup.limit_file.write_text(str(8 * LIMIT))
    puppet.do("check")
    child = Path("/proc", puppet.ask("spawn-late"))
    wait_until(lambda: (child / "comm").read_text() == "sleep\n", "the child has called exec")
    time.sleep(0.5)
    assert len(list((child / "task").iterdir())) == 1, "it has been given a helper"


def test_says_why_it_cannot_let_go(puppet, attach, tmp_path):
    pager = attach()
    puppet.do("grow 96")
    log = tmp_path / "pager.log"
    said_before = len(log.read_text())
    pager.terminate()
    wait_until(lambda: "limit" in log.read_text()[said_before:], "the pager explains")
    puppet.do("check", "write")
    let_go(pager, puppet)


def test_killing_the_pager_stops_the_container(puppet, attach):
    pager = attach()
    puppet.do("grow 96", "churn")
    time.sleep(0.1)
    pager.kill()
    wait_until(lambda: not puppet.cgroup.pids(), "the container has stopped", seconds=10)


def test_a_lower_limit_is_heeded_at_once(cluster, cleanup):
    """The job's reads would fill the new limit long before an idle pager next looks by itself."""
    cgroup = cleanup.enter_context(Cgroup.create(2048 * MIB))
    pager = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--agent", cluster[0].socket, "--cgroup", cgroup.path, "--announce"],
        stdout=subprocess.PIPE, text=True))
    cleanup.callback(pager.kill)
    assert pager.stdout.readline() == "attached\n"
    time.sleep(0.01)
    cgroup.limit_file.write_text(str(48 * MIB))
    subprocess.run(cgroup.wrap([PROGRAMS / "hazards", "flood_by_read", "48"]), check=True, timeout=120)


def test_a_cgroup_without_a_limit_is_refused(cluster):
    with Cgroup.create() as cgroup:
        result = cluster[0].command("attach", "--cgroup", cgroup.path, check=False, timeout=10)
    assert result.returncode != 0
    assert "limit" in result.stderr


def test_a_missing_cgroup_is_named(cluster):
    result = cluster[0].command("attach", "--cgroup", "/no/such", check=False)
    assert result.returncode != 0
    assert "/no/such" in result.stderr
