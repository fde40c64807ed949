"""What agents and `top` conclude about borrowers that they cannot ask."""

import fcntl
import json
import re
import shutil
import signal
import subprocess
import time

import pytest

from harness import MIB, wait_until
from harness.checks import assert_same, needs_root

SIZE = 8 * MIB


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3, lend="64M", slab="4M")


def pause(cleanup, device):
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)


def await_record(host):
    def whole():
        return [path for path in (host.directory / "disk" / "enrolments").glob("*")
                if not path.suffix and len(json.loads(path.read_text())["donors"]) == 2]

    return wait_until(whole, "the record is on the disk")[0]


def unlist(host, at):
    address = host.status()["listen"]
    at.config.write_text(re.sub(rf'.*address = "{address}".*\n', "", at.config.read_text()))


def with_boot_id(source):
    return ["unshare", "--mount", "sh", "-c",
            f'mount --bind {source} /proc/sys/kernel/random/boot_id && exec "$@"', "sh"]


@needs_root
def test_an_agent_in_a_new_time_namespace_frees_nothing(cluster, start_device):
    def restart(offset):
        cluster[0].kill()
        time.sleep(0.3)  # For the kernel to free the last namespace's number.
        cluster[0].restart(["unshare", "--time", f"--boottime={offset}"])

    restart(1000)
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    await_record(cluster[0])
    restart(2000)
    time.sleep(1)
    assert_same(device.read(), data)


@needs_root
def test_a_clone_that_cannot_read_its_boot_id_frees_nothing(cluster, start_device):
    hidden = with_boot_id("/dev/null")
    cluster[0].restart(hidden)
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    path = await_record(cluster[0])
    record = json.loads(path.read_text())
    # On the clone's kernel no process has that id, and any boot id that can be read is another.
    with subprocess.Popen(["true"]) as ended:
        record.update(pid=ended.pid, boot=record["boot"] and "another")
    copy = cluster[1].directory / "disk" / "enrolments"
    shutil.copytree(path.parent, copy, dirs_exist_ok=True)
    (copy / path.name).write_text(json.dumps(record))
    cluster[1].restart(hidden, keep_slabs=True)
    time.sleep(1)
    assert_same(device.read(), data)


@needs_root
def test_top_counts_a_paused_borrower_that_its_agent_presumes_dead(cleanup, cluster, start_device):
    device = start_device(cluster[0], SIZE)
    device.fill()
    await_record(cluster[0])
    pause(cleanup, device)
    cluster[0].kill()
    shutil.rmtree(cluster[0].directory / "agent.sock.enrolments")
    (cluster[0].directory / "disk" / "life.lock").unlink(missing_ok=True)
    boot_id = cluster[0].directory / "boot_id"
    boot_id.write_text("another\n")
    cluster[0].restart(with_boot_id(boot_id))
    cluster[1].restart()
    whole = cluster[2].command("top", "--cluster").stdout
    assert " 0 B degraded" not in whole


def test_top_tells_hosts_apart_whose_names_begin_alike(cleanup, cluster, start_device):
    for i, host in enumerate(cluster):
        host.configure(host="n" * 64 + str(i))
        host.restart()
    device = start_device(cluster[0], SIZE)
    device.fill()
    unlist(cluster[0], at=cluster[1])
    cluster[1].command("reload")
    pause(cleanup, device)
    cluster[2].restart()
    whole = cluster[1].command("top", "--cluster").stdout
    assert " 0 B degraded" not in whole


def test_top_counts_the_slabs_that_a_donor_is_still_reading(cleanup, cluster, start_device):
    def stall_opens(file):
        try:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
            return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK) == 0
        except BlockingIOError:
            return False

    device = start_device(cluster[0], SIZE)
    device.fill()
    pause(cleanup, device)
    unlist(cluster[0], at=cluster[1])
    cluster[1].kill()
    cluster[2].restart()
    with open(next((cluster[1].directory / "disk").glob("slabs-*/*"))) as file:
        wait_until(lambda: stall_opens(file), "the last agent has let go")
        cluster[1].restart(keep_slabs=True)
        whole = cluster[1].command("top", "--cluster").stdout
    assert " 0 B degraded" not in whole


def test_top_counts_a_paused_borrower_whose_records_are_gone(cleanup, cluster, start_device):
    """As after an upgrade from an agent that kept none."""
    device = start_device(cluster[0], SIZE)
    device.fill()
    pause(cleanup, device)
    cluster[0].kill()
    shutil.rmtree(cluster[0].directory / "agent.sock.enrolments")
    shutil.rmtree(cluster[0].directory / "disk" / "enrolments", ignore_errors=True)
    cluster[0].restart()
    cluster[1].restart()
    start_device(cluster[0], SIZE).fill()  # Its host does list a borrower.
    assert " 0 B degraded" not in cluster[2].command("top", "--cluster").stdout
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: " 0 B degraded" in cluster[2].command("top", "--cluster").stdout,
               "all is whole again")


def test_a_record_that_could_not_be_written_is_written_later(cluster, start_device):
    obstacle = cluster[0].directory / "disk" / "enrolments"
    obstacle.touch()
    device = start_device(cluster[0], SIZE)
    device.fill()
    wait_until(lambda: "cannot record a borrower" in cluster[0].log.read_text(), "it has failed")
    time.sleep(2)  # For its donors to change no more.
    obstacle.unlink()
    await_record(cluster[0])
