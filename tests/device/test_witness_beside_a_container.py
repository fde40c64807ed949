"""Two devices share an IPC namespace, and one of them cannot see the other's state folder."""

import subprocess

import pytest

from harness import MIB, PAGE, wait_until
from harness.checks import needs_root


@needs_root
@pytest.mark.parametrize("hidden", [False, True])
def test_a_copy_is_refused_after_a_neighbour_has_closed(cluster, state, start_device, tmp_path, hidden):
    device = start_device(cluster[0], MIB, state=state)
    hide = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', state]
    neighbour = start_device(cluster[0], MIB, state=state.with_name("other"),
                             wrapper=hide if hidden else ())
    neighbour.process.terminate()
    assert neighbour.process.wait() == 0
    device.write(b"a" * MIB)
    backup = tmp_path / "backup"
    wait_until(lambda: subprocess.run(["cp", "-aT", state, backup]).returncode == 0, "it is copied")
    device.write(b"b" * PAGE)
    device.kill()
    subprocess.run(["cp", "-aT", backup, state], check=True)
    with pytest.raises(RuntimeError, match="cannot use the volume"):
        start_device(cluster[0], MIB, state=state)
