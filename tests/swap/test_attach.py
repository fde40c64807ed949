"""`spillway attach` takes over a running container, and lets go of it."""

import signal
import subprocess

import pytest

from harness import MIB
from harness.cgroup import V2, Cgroup
from harness.puppet import PROGRAMS, PUPPET, Puppet
from swap.hazards import WITHOUT_RSEQ_ON_V1

pytestmark = [pytest.mark.swap, pytest.mark.shares_cluster]

LIMIT = 96 * MIB


@pytest.fixture
def cgroup(cluster, cleanup):
    return cleanup.enter_context(Cgroup.create(LIMIT))


@pytest.fixture
def puppet(cgroup, start_process):
    """Runs in a cgroup that Spillway did not make, at half its limit."""
    puppet = Puppet(start_process(cgroup.wrap([PUPPET])))
    puppet.do("grow 32", "share 16")
    return puppet


def test_it_takes_over_and_lets_go_twice(puppet, attach):
    left_out = 0
    for limit in (LIMIT, 2 * LIMIT):
        puppet.cgroup.limit_file.write_text(str(limit))
        attached = attach(puppet.cgroup)
        puppet.do("grow 48", "share 48", "check", "write")
        assert puppet.bytes_out() >= 32 * MIB
        puppet.cgroup.limit_file.write_text(str(3 * LIMIT))
        attached.terminate()
        assert attached.wait(60) == 0
        left_out = max(left_out, puppet.bytes_out())
        assert left_out <= MIB // 2
        puppet.do("check", "write")
    if left_out:
        pytest.xfail(f"bug 2302: it has let go with {left_out} bytes out")


def test_killing_it_changes_nothing_for_the_container(puppet, attach):
    attached = attach(puppet.cgroup)
    puppet.do("grow 96")
    attached.kill()
    attached.wait()
    puppet.do("check", "grow 48", "check")
    assert puppet.bytes_out() >= 64 * MIB


def test_a_lower_limit_is_heeded_at_once(cleanup, attach):
    cgroup = cleanup.enter_context(Cgroup.create(2048 * MIB))
    attach(cgroup)
    cgroup.limit_file.write_text(str(48 * MIB))
    subprocess.run(cgroup.wrap([*WITHOUT_RSEQ_ON_V1, PROGRAMS / "hazards", "flood_by_stores", "48"]), check=True, timeout=120)


def test_a_process_that_is_moved_into_another_paged_container_is_paged_there(spilling, cgroup, attach):
    _, puppet = spilling
    attach(cgroup)
    (cgroup.path / "cgroup.procs").write_text(str(puppet.pid))
    puppet.do("grow 144", "check")
    assert cgroup.swap_bytes() >= 32 * MIB


def test_a_process_that_outgrows_a_small_inner_limit_is_paged_or_killed_and_does_not_hang(cleanup, attach, start_process):
    outer = cleanup.enter_context(Cgroup.create(1024 * MIB))
    inner = cleanup.enter_context(Cgroup.create(32 * MIB, parent=outer))
    attach(outer)
    process = start_process(inner.wrap([PUPPET]))
    Puppet(process).send("grow 64 check")
    assert process.communicate(timeout=60)[0] == "ok\nok\n" or process.returncode == -signal.SIGKILL
    assert inner.peak_bytes() <= 32 * MIB


def test_a_container_that_locks_its_cgroup_does_not_keep_it_out(cgroup, attach, start_process):
    cgroup.path.chmod(0o755)
    locker = start_process(cgroup.wrap(["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups",
                                        "flock", cgroup.path, "sh", "-c", "echo locked; exec cat"]))
    assert locker.stdout.readline() == "locked\n"
    attach(cgroup)


def test_past_its_total_the_kernel_kills_and_counts_that(cgroup, attach, start_process):
    process = start_process(cgroup.wrap([PUPPET]))
    puppet = Puppet(process)
    attach(cgroup, "--total", 2 * LIMIT)
    puppet.do("grow 176", "check")
    puppet.send("grow 400")
    assert (process.wait(60), cgroup.oom_kills()) == (-signal.SIGKILL, 1)
    assert int(cgroup.limit_file.read_text()) == LIMIT


@pytest.mark.skipif(V2, reason="cgroup v2 has memory.high")
def test_cgroup_v1_has_no_resident_size(cluster, cgroup):
    result = cluster[0].command("attach", "--cgroup", cgroup.path, "--memory", "32M", check=False, timeout=10)
    assert result.returncode != 0 and "v2" in result.stderr
    assert int(cgroup.limit_file.read_text()) == LIMIT


def test_a_cgroup_without_a_limit_is_refused(cluster):
    with Cgroup.create() as cgroup:
        result = cluster[0].command("attach", "--cgroup", cgroup.path, check=False, timeout=10)
    assert result.returncode != 0
    assert "limit" in result.stderr


def test_a_missing_cgroup_is_named(cluster):
    result = cluster[0].command("attach", "--cgroup", "/no/such", check=False)
    assert result.returncode != 0
    assert "/no/such" in result.stderr
