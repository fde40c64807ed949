"""A lasting volume's slabs on local disk follow the agent's `disk_directory`."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness import MIB, wait_until
from harness.checks import KnownFailure, assert_same, known_failure_if

SIZE = 16 * MIB


@pytest.mark.parametrize("tool", ["mv", "cp -a", "true"])
@pytest.mark.parametrize("file_system", ["same", "other"])
def test_a_running_volume_takes_its_slabs_along(tight_cluster, state, start_device, tool, file_system):
    host = tight_cluster[0]
    for donor in tight_cluster[1:]:
        donor.lend("0")
    device = start_device(host, SIZE, state=state)
    device.write(b"a" * 4 * MIB)
    host.kill()
    old = host.directory / "disk"
    new = (old if file_system == "same" else state).with_name("ssd")
    subprocess.run([*tool.split(), old, new], check=True)
    data = device.fill()
    host.configure(disk_directory=str(new))
    host.restart(keep_slabs=True)
    wait_until(lambda: f"are now in {new}" in device.log.read_text(), "the files have moved")
    device.write(b"b" * MIB)
    data = b"b" * MIB + data[MIB:]
    assert_same(device.read(), data)
    host.kill()
    device.kill()
    shutil.rmtree(old, ignore_errors=True)
    assert_same(start_device(host, SIZE, state=state).read(), data)


@pytest.mark.parametrize("killed", ["later", pytest.param("at once", marks=pytest.mark.xfail(
    raises=KnownFailure, reason="bug 803: deleted files end with the process that has them open"))])
def test_deleted_files_outlast_a_kill_while_no_agent_runs(tight_cluster, state, start_device, killed):
    host = tight_cluster[0]
    for donor in tight_cluster[1:]:
        donor.lend("0")
    device = start_device(host, SIZE, state=state)
    device.fill()
    host.kill()
    old, new = host.directory / "disk", state.with_name("ssd")
    subprocess.run(["cp", "-a", old, new], check=True)  # The first half of `mv`.
    data = device.fill()
    if killed == "at once":
        device.process.send_signal(signal.SIGSTOP)
    shutil.rmtree(old)
    if killed == "later":
        wait_until(lambda: "are safe again" in device.log.read_text(), "it has noticed")
        shutil.rmtree(old.with_suffix(".rescued").rename(old.with_suffix(".again")))  # Bug 1110.
        wait_until(lambda: device.log.read_text().count("are safe again") > 1, "it has noticed again",
                   seconds=20)
        assert not old.exists()
    device.kill()
    host.configure(disk_directory=str(new))
    host.restart(keep_slabs=True)
    device = start_device(host, SIZE, state=state)
    try:
        assert_same(device.read(), data)
    except nbd.Error as error:
        known_failure_if(error.errno == "EIO")
        raise
    wait_until(lambda: not old.with_suffix(".rescued").exists(), "nothing is left behind")


@pytest.mark.threaded
def test_a_revival_waits_to_hear_where_its_slabs_have_gone(tight_cluster, state, start_device):
    host = tight_cluster[0]
    device = start_device(host, SIZE, state=state)
    data = device.fill()
    host.kill()
    device.kill()
    host.configure(disk_directory=str((host.directory / "disk").rename(host.directory / "ssd")))
    device = start_device(host, SIZE, state=state)
    assert device.connect().pread(MIB, 0) == data[:MIB]
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(device.read)
        host.restart(keep_slabs=True)
        assert_same(reading.result(), data)


def test_slabs_that_are_nowhere_are_lost(tight_cluster, state, start_device):
    host = tight_cluster[0]
    device = start_device(host, SIZE, state=state)
    device.fill()
    device.kill()
    shutil.rmtree(host.directory / "disk" / "volumes")
    device = start_device(host, SIZE, state=state)
    wait_until(lambda: device.status()["lost_bytes"], "the loss shows")
    data = device.fill()
    assert_same(device.read(), data)
