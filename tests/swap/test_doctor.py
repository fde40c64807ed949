"""`spillway doctor` passes a sound host, and names each thing that is then broken for real."""

import shutil
import socket
import subprocess
import tempfile
import threading

import pytest

from harness import MIB, SPILLWAY
from harness.cgroup import Cgroup
from harness.checks import needs_root
from harness.puppet import PUPPET, Puppet

pytestmark = needs_root


def examine(host, *options, wrapper=(), program=SPILLWAY):
    result = subprocess.run([*wrapper, program, "doctor", "--agent", host.socket, *options],
                            capture_output=True, text=True, timeout=60)
    print(result.stdout, result.stderr)
    assert result.returncode == ("FAIL" in result.stdout)
    return result.stdout


def says(report, verdict, subject, *words):
    return any(line.split()[:2] == [verdict, subject] and all(word in line for word in words)
               for line in report.splitlines())


def after(script):
    """A wrapper that runs the script first, in a mount namespace that only the two of them see."""
    return ["unshare", "--mount", "sh", "-ec", script + '; exec "$@"', "sh"]


@pytest.mark.swap  # It examines whichever swap is on.
def test_a_sound_host_passes(cluster):
    report = examine(cluster[0], "--config", cluster[0].config)
    assert "FAIL" not in report
    for subject in ("kernel", "config", "agent", "disk"):
        assert says(report, "ok", subject)
    assert says(report, "ok", "cgroups") or says(report, "warn", "cgroups", "version 2")
    assert says(report, "ok", "peers", "4 of 4")
    assert says(report, "ok", "peers", "3.6 GiB", "4 racks")  # A tenth of 4 GiB is kept for repairs.
    assert cluster.lent_bytes() == 0


def test_an_ordinary_user(cluster):
    cluster.directory.chmod(0o755)
    report = examine(cluster[0], program=shutil.copy(SPILLWAY, cluster.directory),
                     wrapper=["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"])
    assert says(report, "FAIL", "privileges", "root") and says(report, "FAIL", "cgroups")
    assert says(report, "ok", "kernel")


def test_no_cgroups_are_mounted(cluster):
    assert says(examine(cluster[0], wrapper=after("umount -R /sys/fs/cgroup")), "FAIL", "cgroups", "mount")


@pytest.fixture
def folder_in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield folder


@pytest.mark.parametrize("words", ["in memory", "cannot write"])
def test_a_disk_that_is_none(folder_in_memory, cluster, words):
    directory = folder_in_memory if words == "in memory" else "/sys"
    cluster[0].configure(disk_directory=directory)
    cluster[0].restart()
    assert says(examine(cluster[0]), "FAIL", "disk", words)


def test_no_agent_and_a_bad_configuration(cluster):
    cluster[0].kill()
    cluster[0].configure(lend="plenty")
    report = examine(cluster[0], "--config", cluster[0].config)
    assert says(report, "FAIL", "agent", "no agent") and says(report, "FAIL", "config", "lend")


def test_each_peer_has_its_own_trouble(cluster, tmp_path):
    dead, paused, estranged, odd = cluster.hosts[1:]
    addresses = {host: host.status()["listen"] for host in cluster.hosts}
    dead.kill()
    paused.pause()
    (secret := tmp_path / "secret").write_text("the-secret-of-another-cluster")
    secret.chmod(0o600)
    estranged.configure(secret_file=str(secret))
    estranged.restart()
    odd.configure(slab="8M")
    odd.restart()
    report = examine(cluster[0])
    assert says(report, "warn", "peers", addresses[dead], "nothing listens")
    assert says(report, "warn", "peers", addresses[paused], "no answer")
    assert says(report, "FAIL", "peers", addresses[estranged], "secret")
    assert says(report, "FAIL", "peers", addresses[odd], "8.0 MiB")
    assert says(report, "FAIL", "peers", "local disk")


def test_a_peer_that_is_something_else(cluster):
    ip, port = cluster[1].status()["listen"].split(":")
    cluster[1].kill()

    def greet(server):
        with server.accept()[0] as caller:
            caller.sendall(b"SSH-2.0-OpenSSH_9.2p1 Debian-2+deb12u3\r\n" * 4)
            caller.recv(1)

    with socket.create_server((ip, int(port))) as server:
        threading.Thread(target=greet, args=[server], daemon=True).start()
        assert says(examine(cluster[0]), "FAIL", "peers", ip)


def test_too_few_racks_or_hosts(start_cluster):
    cluster = start_cluster(hosts=3, racks=1)
    assert says(examine(cluster[0]), "warn", "peers", "needs 2 racks")
    cluster[1].lend("0")
    assert says(examine(cluster[0]), "warn", "peers", "needs 2 hosts")


def test_a_container_that_is_not_opted_in(cluster, cleanup, start_process):
    cgroup = cleanup.enter_context(Cgroup.create(64 * MIB))
    Puppet(start_process(cgroup.wrap([PUPPET]))).do("grow 8")
    assert says(examine(cluster[0], "--cgroup", cgroup.path), "ok", "container", "64.0 MiB", "not opted in")


@pytest.mark.swap
def test_a_container_that_is_being_paged(cluster, spilling):
    report = examine(cluster[0], "--cgroup", spilling[1].cgroup.path)
    assert says(report, "ok", "container", "64.0 MiB", "is opted in") and "FAIL" not in report


def test_a_cgroup_without_a_limit_or_none_at_all(cluster):
    with Cgroup.create() as cgroup:
        assert says(examine(cluster[0], "--cgroup", cgroup.path), "FAIL", "container", "no memory limit")
    assert says(examine(cluster[0], "--cgroup", "/no/such"), "FAIL", "container", "/no/such")
