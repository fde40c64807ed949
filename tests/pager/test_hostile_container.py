"""A container that attacks its pager harms only itself."""

import subprocess

from harness import MIB, SPILLWAY, wait_until
from harness.cgroup import Cgroup
from harness.checks import assert_no_crash
from harness.puppet import PROGRAMS

AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def test_it_cannot_use_the_injection_of_its_helper_to_get_past_seccomp(contain, tmp_path):
    forbidden = tmp_path / "forbidden"
    outcome = contain(48 * MIB, PROGRAMS / "hostile", "hijack", forbidden).finish()
    assert not forbidden.exists()
    assert "tampered" in outcome.log or outcome.report["adoptions"] > 0


def test_wrecking_its_helper_harms_neither_a_neighbour_nor_the_donors(cluster, contain, spilling):
    neighbour, puppet = spilling
    # The option lets it take the helper's descriptors with pidfd_getfd.
    vandal = contain(48 * MIB, PROGRAMS / "hostile", "vandalise", options=["--trust-io-uring"])
    outcome = vandal.finish(60)
    assert outcome.output.startswith("attacking") and outcome.status != 0
    assert_no_crash(outcome.log)
    puppet.do("check")
    assert neighbour.finish().status == 0
    wait_until(lambda: cluster.lent_bytes() == 0, "the donors have everything back")


def test_it_inherits_nothing_and_cannot_look_into_its_pager(cluster, contain):
    snoop = 'ls /proc/self/fd; env; for file in mem fd/3 environ; do cat "/proc/$PPID/$file"; done'
    outcome = contain(48 * MIB, *AS_NOBODY, "env", "LC_ALL=C", "sh", "-c", snoop).finish()
    assert [line for line in outcome.output.split() if line.isdigit()][:5] == ["0", "1", "2", "3"]
    assert outcome.log.count("Permission denied") == 3
    assert (cluster.directory / "secret").read_text().strip() not in outcome.output


def test_locking_its_cgroup_does_not_keep_a_pager_out(cleanup, cluster):
    cgroup = cleanup.enter_context(Cgroup.create(64 * MIB))
    cgroup.path.chmod(0o755)
    locker = cleanup.enter_context(subprocess.Popen(
        cgroup.wrap([*AS_NOBODY, "flock", cgroup.path, "cat"]), stdin=subprocess.PIPE,
        stdout=subprocess.PIPE))
    locker.stdin.write(b"locked\n")
    locker.stdin.flush()
    assert locker.stdout.readline() == b"locked\n"
    pager = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--announce", "--agent", cluster[0].socket, "--cgroup", cgroup.path],
        stdout=subprocess.PIPE, text=True))
    cleanup.callback(pager.terminate)
    assert pager.stdout.readline() == "attached\n"
