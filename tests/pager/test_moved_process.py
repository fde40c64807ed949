"""A paged process is moved into another cgroup."""

import signal
import subprocess

import pytest

from harness import MIB, SPILLWAY
from harness.cgroup import Cgroup


@pytest.mark.idle
def test_it_is_paged_in_another_paged_container(spilling, cluster, cleanup, tmp_path):
    container, puppet = spilling
    log = tmp_path / "second.log"
    cgroup = cleanup.enter_context(Cgroup.create(32 * MIB))
    second = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "attach", "--announce", "--agent", cluster[0].socket, "--cgroup", cgroup.path],
        stdout=subprocess.PIPE, stderr=cleanup.enter_context(log.open("w")), text=True))
    cleanup.callback(second.kill)
    assert second.stdout.readline() == "attached\n"
    (cgroup.path / "cgroup.procs").write_text(str(puppet.pid))

    puppet.send("grow 64")
    outcome = container.finish()

    assert "wrong data" not in outcome.log
    if outcome.status in (-signal.SIGKILL, 128 + signal.SIGKILL) and "another cgroup's pager" in log.read_text():
        pytest.xfail("bug 310: no pager hands a process over to another")
    assert outcome.status == 0
