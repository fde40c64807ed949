"""Containers under runc, with the annotations and mounts that containerd gives those of a pod.

`make test-kubernetes` has the real kubelet and containerd do so.
"""

import re
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.cgroup import Cgroup

pytestmark = pytest.mark.swap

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
def start(start_under_runc, termination_log):
    def start(annotations, limit=LIMIT, access="rw"):
        mount = {"destination": "/dev/termination-log", "source": str(termination_log), "options": ["rbind", access]}
        return start_under_runc(limit, annotations, mounts=[mount])

    return start


def test_a_container_goes_by_its_pods_names_and_hears_why_it_was_killed(host, start, termination_log):
    container = start({**ENABLED, "spillway.total/query": "128Mi"})
    container.puppet().do("grow 96", "check")
    [listed] = host.status()["containers"]
    assert [listed[key] for key in ("namespace", "pod", "container")] == NAME.split("/")
    assert NAME in host.command("status").stdout
    labelled = r'_swapped_bytes{.*,namespace="reports",pod="nightly-[^"]*",container="query"} [1-9]'
    wait_until(lambda: re.search(labelled, host.metrics()), "the metrics have its names")
    container.puppet().send("grow 64")
    assert container.runtime.wait(20) == KILLED
    wait_until(lambda: "its total is 128" in termination_log.read_text(), "there is a termination message")
    assert "its total is 128" in container.log()


def test_the_reason_goes_only_to_a_file_that_the_container_may_write(host, start, termination_log):
    for access, mode in [("ro", 0o666), ("rro", 0o666), ("rw", 0o644)]:
        termination_log.chmod(mode)
        container = start({**ENABLED, "spillway.total": "80Mi"}, access=access)
        container.puppet().send("grow 112")
        assert container.runtime.wait(20) == KILLED
        wait_until(lambda: not host.status()["containers"], "the agent has done with it")
        assert "its total is 80" in container.log() and termination_log.read_text() == ""


def test_a_sidecar_with_nothing_to_gain_is_passed_over(host, start):
    for limit in (None, LIMIT):
        start({**ENABLED, "spillway.memory": "4Gi"}, limit).puppet()
    assert not host.status()["containers"]


def test_sizes_that_cannot_be_had_stop_the_container(start):
    for annotations, complaint in [
            ({"spillway.enable/query": "true", "spillway.memory": "4Gi"}, "the resident size must be"),
            ({"spillway.total": "1Gi"}, "at most 8 times"),
            ({"spillway.total": "32Mi"}, "cannot be less"),
            ({"spillway.total": "128Mi", "spillway.memory": "32Mi"}, "only one of")]:
        container = start({**ENABLED, **annotations})
        assert container.finish() != 0 and complaint in container.log()


def test_a_loan_takes_no_container_past_its_own_limit_and_gets_no_pod_killed(host, start, parent):
    """Its pod's cgroup has the same limit."""
    host.configure(lend_locally="256M", loan_return_rate="560M")
    host.restart()
    parent.limit_file.write_text(str(LIMIT))
    container = start({**ENABLED, "spillway.memory": "32Mi"})
    puppet = container.puppet()
    puppet.do("grow 56", "check")
    wait_until(lambda: host.status()["local_lent_bytes"] > 0, "it has a loan")
    puppet.do("write", "check")
    assert int(container.cgroup.limit_file.read_text()) <= LIMIT and parent.oom_kills() == 0


def test_files_that_an_earlier_container_left_in_memory_do_not_get_the_pod_killed(start, parent, cleanup):
    parent.limit_file.write_text(str(4 * LIMIT))
    volume = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    with Cgroup.create(parent=parent) as earlier:
        subprocess.run(earlier.wrap(["fallocate", f"--length={2 * LIMIT}", volume / "left"]), check=True)
    start(ENABLED, limit=4 * LIMIT).puppet().do("grow 300", "check")
