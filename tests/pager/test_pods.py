"""Containers under runc, with the annotations and mounts that containerd gives those of a pod.

`make test-kubernetes` has the real kubelet and containerd do so.
"""

import os
import re
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.cgroup import Cgroup
from harness.oci import OciContainer

LIMIT = 64 * MIB
KILLED = 128 + signal.SIGKILL
NAME = "reports/nightly-7d9f8b6c5d-x2k4p/query"
CRI = {f"io.kubernetes.cri.{key}": value for key, value in zip(
    ("container-type", "sandbox-namespace", "sandbox-name", "container-name"),
    ("container", *NAME.split("/")))}
ENABLED = {**CRI, "spillway.enable": "true"}


@pytest.fixture
def host(cluster):
    return cluster[0]


@pytest.fixture
def termination_log(tmp_path):
    (tmp_path / "termination-log").touch()
    (tmp_path / "termination-log").chmod(0o666)  # As the kubelet makes it.
    return tmp_path / "termination-log"


@pytest.fixture
def parent(host, cleanup):
    return cleanup.enter_context(Cgroup.create())


@pytest.fixture
def start(host, parent, cleanup, termination_log):
    def start(annotations, limit=LIMIT, hook=host, access="rw"):
        mount = {"destination": "/dev/termination-log", "source": str(termination_log),
                 "options": ["rbind", access]}
        return cleanup.enter_context(
            OciContainer(parent, limit, ["puppet"], hook, annotations, mounts=[mount]))

    return start


def test_a_container_goes_by_its_pods_names_and_hears_why_it_was_killed(host, start, termination_log):
    container = start({**ENABLED, "spillway.total/query": "128Mi"})
    container.puppet().do("grow 96", "check")
    [borrower] = host.status()["borrowers"]
    assert [borrower[key] for key in ("namespace", "pod", "container")] == NAME.split("/")
    assert NAME in host.command("status").stdout
    assert f"spillway[{NAME}]" in host.log.read_text()
    assert re.search(r'_remote_bytes{.*,namespace="reports",pod="nightly-[^"]*",container="query"} [1-9]',
                     host.metrics())
    container.puppet().send("grow 64")
    assert container.runtime.wait(20) == KILLED
    assert "its total is 128" in termination_log.read_text()
    assert "its total is 128" in container.log()


@pytest.mark.parametrize("access", ["rw", "ro", "rro", "roots-own"])
def test_a_dead_pager_is_reported_only_in_a_file_that_the_container_may_write(
        host, start, termination_log, access):
    if access == "roots-own":
        termination_log.chmod(0o644)
    container = start(ENABLED, access=access.replace("roots-own", "rw"))
    container.puppet()
    os.kill(host.status()["borrowers"][0]["pid"], signal.SIGKILL)
    assert container.runtime.wait(20) == KILLED
    wait_until(lambda: "the pager has died" in host.log.read_text(), "the watchdog has spoken")
    if access == "rw":
        wait_until(termination_log.read_text, "there is a termination message")
    else:
        with pytest.raises(TimeoutError):
            wait_until(termination_log.read_text, "there is a termination message", seconds=0.5)


@pytest.mark.parametrize("limit", [None, LIMIT])
def test_a_sidecar_with_nothing_to_gain_is_passed_over(host, start, limit):
    start({**ENABLED, "spillway.memory": "4Gi"}, limit).puppet()
    assert not host.status()["borrowers"]


@pytest.mark.parametrize("annotations, complaint", [
    ({"spillway.enable/query": "true", "spillway.memory": "4Gi"}, "the resident size must be"),
    ({"spillway.total": "1Gi"}, "at most 8 times"),
    ({"spillway.total": "32Mi"}, "cannot be less"),
    ({"spillway.total": "128Mi", "spillway.memory": "32Mi"}, "only one of")])
def test_sizes_that_cannot_be_had_stop_the_container(start, annotations, complaint):
    container = start({**ENABLED, **annotations})
    assert container.finish() != 0
    assert complaint in container.log()


@pytest.mark.parametrize("annotations, may_borrow", [({}, False), ({"spillway.memory": "32Mi"}, True)])
def test_a_container_stays_below_its_own_limit_even_with_a_loan(host, start, annotations, may_borrow):
    """Its pod's cgroup has the same limit, and holds the sandbox too."""
    host.configure(lend_locally="256M")
    host.restart()
    container = start({**ENABLED, **annotations})
    container.puppet().do("grow 48", "check")
    if may_borrow:
        wait_until(lambda: host.status()["local_lent_bytes"] > 0, "it has a loan")
    else:
        container.puppet().do("grow 48", "check")
    assert int(container.cgroup.limit_file.read_text()) <= LIMIT - 4 * MIB


def test_files_that_an_earlier_container_left_in_memory_do_not_get_the_pod_killed(start, parent, cleanup):
    parent.limit_file.write_text(str(4 * LIMIT))
    volume = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    with Cgroup.create(parent=parent) as earlier:
        subprocess.run(earlier.wrap(["fallocate", f"--length={2 * LIMIT}", volume / "left"]), check=True)
    puppet = start(ENABLED, limit=4 * LIMIT).puppet()
    wait_until(lambda: int(puppet.cgroup.limit_file.read_text()) < 2 * LIMIT, "it has made room for them")
    puppet.do("grow 300", "check")
    (volume / "left").unlink()
    wait_until(lambda: int(puppet.cgroup.limit_file.read_text()) > 3 * LIMIT, "it has that room back")


def test_nor_a_container_for_which_the_pod_has_room(start, parent, cleanup):
    parent.limit_file.write_text(str(8 * LIMIT))
    volume = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    with Cgroup.create(parent=parent) as earlier:
        subprocess.run(earlier.wrap(["fallocate", f"--length={200 * MIB}", volume / "left"]), check=True)
    cleanup.enter_context(Cgroup.create(parent=parent)).limit_file.write_text(str(4 * LIMIT))
    puppet = start(ENABLED, limit=4 * LIMIT).puppet()
    wait_until(lambda: int(puppet.cgroup.limit_file.read_text()) < 180 * MIB, "it has made room for them")
    puppet.do("memfd 180", "grow 64", "check")
