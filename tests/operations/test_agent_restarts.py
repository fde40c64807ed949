"""A restarted agent knows all that the last one did about its host's borrowers."""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

from harness import MIB, network, process, wait_until
from harness.checks import assert_same, needs_root
from harness.repeat import Repeat

SIZE = 8 * MIB
SOON = 12  # Seconds, and less than a lease.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(hosts=3, lend="64M", slab="4M")


def held_bytes(cluster):
    return sum(status["lent_bytes"] + status["parked_bytes"]
               for status in (host.status() for host in cluster.serving()))


def is_all_abandoned(cluster):
    return all((status["lent_bytes"], status["parked_bytes"]) == (0, status["abandoned_bytes"])
               for status in (host.status() for host in cluster.serving()))


def records_on_disk(host):
    return [path for path in (host.directory / "disk" / "enrolments").glob("*") if not path.suffix]


def reboot_records(host, disk="same", **changes):
    """Leaves of the records what a reboot would. The disk may be "copied", file by file."""
    wait_until(lambda: any(len(json.loads(path.read_text())["donors"]) == 2
                           for path in records_on_disk(host)), "the record is on the disk")
    host.kill()
    shutil.rmtree(host.directory / "agent.sock.enrolments")
    if disk == "copied":
        lock = host.directory / "disk" / "life.lock"
        shutil.copy2(lock, lock.with_suffix(".copy")).replace(lock)
    for path in records_on_disk(host):
        path.write_text(json.dumps({**json.loads(path.read_text()), "boot": "earlier", **changes}))


@pytest.mark.swap
@pytest.mark.parametrize("protection", ["2", "2+1"])
def test_all_donors_may_be_killed_and_restarted_again_and_again_under_load(
        start_cluster, start_device, start_puppet, verified_traffic, protection):
    cluster = start_cluster(hosts=5, lend="1G", slab="4M", protection=protection)
    device = start_device(cluster[0], 2 * SIZE)
    data = device.fill()
    _, puppet = start_puppet(cluster[0])
    with verified_traffic(device), Repeat(lambda: puppet.do("check", "write")):
        for turn in range(6):
            for host in cluster[1:]:
                host.kill()
            for host in cluster[1:]:
                host.restart(keep_slabs=True)
            time.sleep(turn / 5)
    puppet.do("check")
    assert_same(device.read()[SIZE:], data[SIZE:])


def test_a_paused_borrower_counts_as_degraded_until_it_returns(cleanup, cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    for _ in range(2):
        cluster[0].restart()
        [entry] = cluster[0].status()["borrowers"]
        assert (entry["pid"], entry["responsive"]) == (device.process.pid, False)
        assert entry["degraded_bytes"] > 0
    device.process.send_signal(signal.SIGCONT)
    wait_until(lambda: device.status()["degraded_bytes"] == 0, "it is whole")
    assert len(cluster[0].status()["borrowers"]) == 1
    assert_same(device.read(), data)


def test_a_borrower_that_returns_during_a_status_is_not_shown_as_whole(cleanup, cluster,
                                                                       start_device):
    device, other = start_device(cluster[0], SIZE), start_device(cluster[0], MIB)
    device.fill()
    assert device.status()["degraded_bytes"] == 0
    for each in (device, other):
        cleanup.callback(each.process.send_signal, signal.SIGCONT)
    device.process.send_signal(signal.SIGSTOP)
    cluster[0].restart()
    cluster[1].pause()
    cleanup.callback(cluster[1].resume)
    other.process.send_signal(signal.SIGSTOP)  # It keeps the status waiting.
    threading.Timer(0.2, device.process.send_signal, [signal.SIGCONT]).start()
    [entry] = [each for each in cluster[0].status()["borrowers"]
               if each["pid"] == device.process.pid]
    assert entry["degraded_bytes"] > 0


@pytest.mark.parametrize("donors_found", ["before", "meanwhile"])
def test_slabs_are_freed_if_their_borrower_dies_while_the_agent_is_away(cluster, start_device,
                                                                        donors_found):
    device = start_device(cluster[0], SIZE)
    if donors_found == "meanwhile":
        cluster[0].kill()
    device.fill()
    cluster[0].kill()
    device.kill()
    assert held_bytes(cluster) > 0
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)
    assert cluster[0].status()["borrowers"] == []
    wait_until(lambda: not records_on_disk(cluster[0]), "the record is gone")


@pytest.mark.parametrize("disk", ["same", "copied"])
def test_a_reboot_frees_memory_and_holds_up_no_drain(cluster, start_device, disk):
    device = start_device(cluster[0], SIZE)
    device.fill()
    reboot_records(cluster[0], disk)
    device.kill()
    cluster[0].restart()
    wait_until(lambda: is_all_abandoned(cluster), "the slabs are abandoned", seconds=SOON)
    cluster[2].restart(keep_slabs=True)
    for host in cluster[1:]:
        host.command("drain", "--timeout", "20")


@pytest.mark.alone  # Donors take 8 s of the 12 to listen for the borrower.
def test_slabs_are_freed_after_a_reboot(cluster, start_device):
    cluster[0].ensure_hardware()
    device = start_device(cluster[0], SIZE)
    device.fill()
    reboot_records(cluster[0])
    device.kill()
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)


@pytest.mark.idle
@pytest.mark.parametrize("disk", ["same", "copied"])
@pytest.mark.parametrize("state", ["running", "paused"])
def test_what_only_looks_like_a_reboot_costs_no_page(cleanup, cluster, start_device, state, disk):
    """As when the agent's container gets a new boot id, or a perfect clone of its host starts."""
    cluster[0].ensure_hardware()
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    reboot_records(cluster[0], disk)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    if state == "paused":
        device.process.send_signal(signal.SIGSTOP)
    cluster[0].restart()
    if state == "paused":
        wait_until(lambda: all(host.lent_bytes() == 0 for host in cluster[1:]), "memory is free")
        time.sleep(5)  # Beyond when an attested death would have taken effect.
        assert [host.status()["retained_bytes"] for host in cluster[1:]] == [0, 0]
        device.process.send_signal(signal.SIGCONT)
    else:
        time.sleep(1)
    assert_same(device.read(), data)
    wait_until(lambda: all(host.status()["abandoned_bytes"] == 0 for host in cluster[1:]),
               "the donors know better")
    device.status()
    device.kill()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)


def test_a_copy_of_another_hosts_disk_frees_nothing(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    reboot_records(cluster[0])
    shutil.copytree(cluster[0].directory / "disk" / "enrolments",
                    cluster[1].directory / "disk" / "enrolments")
    cluster[1].restart()
    assert cluster[1].status()["borrowers"] == []
    assert "; telling its" not in cluster[1].log.read_text()
    assert_same(device.read(), data)


def test_a_copy_of_this_hosts_disk_frees_nothing_at_another_address(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    reboot_records(cluster[0], own_address="192.0.2.1:0")
    cluster[0].restart()
    device.status()
    assert "; telling its" not in cluster[0].log.read_text()
    assert_same(device.read(), data)


def test_a_clone_at_another_address_reports_no_death(cleanup, cluster, start_device):
    """It shares no lock with the original's borrower, which does not call it either."""
    device = start_device(cluster[0], SIZE)
    device.fill()
    reboot_records(cluster[0], "copied", own_address="192.0.2.1:0")
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    cluster[0].restart()
    time.sleep(1)
    assert "; telling its" not in cluster[0].log.read_text()


@needs_root
def test_an_agent_that_cannot_see_its_borrowers_process_knows_whether_it_lives(
        cleanup, cluster, start_device):
    def restart_in_a_pid_namespace():
        inside = process.children(cluster[0].pid)
        cluster[0].kill()
        wait_until(lambda: not any(map(process.state, inside)), "the last agent has ended")
        cluster[0].restart(["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"])

    restart_in_a_pid_namespace()
    cleanup.callback(cluster[0].kill)
    device = start_device(cluster[0], SIZE)
    device.fill()
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.kill)
    restart_in_a_pid_namespace()
    assert cluster[0].status()["borrowers"][0]["degraded_bytes"] > 0
    assert held_bytes(cluster) > 0
    device.kill()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)
    assert cluster[0].status()["borrowers"] == []


def test_a_new_lock_file_with_the_old_inode_frees_nothing(cleanup, cluster, start_device):
    """As when an agent in a container restarts with a fresh tmpfs, and cannot see the process."""
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    wait_until(lambda: any(len(json.loads(path.read_text())["donors"]) == 2
                           for path in records_on_disk(cluster[0])), "the record is on the disk")
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    cluster[0].kill()
    for path in (cluster[0].directory / "agent.sock.enrolments").iterdir():
        if path.name == "life.lock":
            path.write_bytes(b"")
        else:
            record = json.loads(path.read_text().splitlines()[0])
            path.write_text(json.dumps({**record, "namespaces": "others", "lock_offset": 1}))
    cluster[0].restart()
    assert cluster[0].status()["borrowers"][0]["degraded_bytes"] > 0
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


@needs_root
def test_memory_is_freed_after_a_reboot_once_the_network_is_up(cleanup, start_cluster, start_device):
    cleanup.enter_context(network.private_network())
    cluster = start_cluster(hosts=3, lend="64M", slab="4M")
    device = start_device(cluster[0], SIZE)
    device.fill()
    reboot_records(cluster[0])
    device.kill()
    route = f"table local unreachable {cluster[1].status()['listen'].split(':')[0]}/32"
    network.ip(f"route add {route}")
    cluster[0].restart()
    network.ip(f"route del {route}")
    wait_until(lambda: is_all_abandoned(cluster), "the slabs are abandoned", seconds=SOON)


def test_a_dead_borrowers_last_words_are_read_though_it_has_been_asked_something(cleanup, cluster,
                                                                                 start_device):
    device = start_device(cluster[0], SIZE)
    asker = cleanup.enter_context(socket.socket(socket.AF_UNIX))
    asker.connect(str(cluster[0].socket))
    cluster[0].status()
    cluster[0].pause()
    asker.sendall(b'{"type":"status"}\n')
    device.fill()
    time.sleep(0.2)  # For it to name its donors.
    device.kill()
    cluster[0].resume()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)


@needs_root
def test_they_are_read_too_if_the_question_races_the_borrowers_exit(cleanup, cluster, start_device, tmp_path):
    """The send then fails with ECONNRESET, as about one in a hundred does that is made just then."""
    device = start_device(cluster[0], SIZE)
    asker = cleanup.enter_context(socket.socket(socket.AF_UNIX))
    asker.connect(str(cluster[0].socket))
    cluster[0].status()
    cluster[0].pause()
    asker.sendall(b'{"type":"status"}\n')
    device.fill()
    time.sleep(0.2)  # For it to name its donors.
    device.kill()
    calls = tmp_path / "calls"
    tracer = cleanup.enter_context(subprocess.Popen(
        ["strace", f"--attach={cluster[0].pid}", "--trace=sendto", f"--output={calls}",
         "--inject=sendto:error=ECONNRESET:when=1"], stderr=subprocess.PIPE))
    cleanup.callback(tracer.terminate)
    assert b"attached" in tracer.stderr.readline()
    cluster[0].resume()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)
    assert "INJECTED" in calls.read_text()


def connection_to_agent(device, host):
    """A second descriptor of the device's own."""
    pidfd_getfd = 438
    with open(os.pidfd_open(device.process.pid), "rb", buffering=0) as pidfd:
        for link in Path(f"/proc/{device.process.pid}/fd").iterdir():
            with contextlib.suppress(OSError, ValueError):  # It may have been closed.
                if link.is_socket():
                    copy = ctypes.CDLL(None).syscall(pidfd_getfd, pidfd.fileno(), int(link.name), 0)
                    with socket.socket(fileno=copy) as found:
                        if found.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED) == host.pid:
                            return socket.socket(fileno=os.dup(copy))
    raise AssertionError("it has none")


@needs_root
def test_slabs_are_freed_though_a_stalled_agents_socket_had_no_room_for_their_donors(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    cluster[0].status()
    cluster[0].pause()
    with connection_to_agent(device, cluster[0]) as connection, pytest.raises(BlockingIOError):
        for _ in range(100_000):  # As a borrower does whose needs keep changing.
            connection.send(b'{"type":"loan","loan_wanted_bytes":0,"loan_bytes":0,"loan_used_bytes":0}\n',
                            socket.MSG_DONTWAIT)
    device.fill()
    device.kill()
    cluster[0].resume()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)


def test_a_release_message_outlives_the_agent_that_began_it(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    device.fill()
    cluster[1].pause()
    device.kill()
    wait_until(lambda: cluster[2].lent_bytes() == 0, "the other donor has been told")
    cluster[0].kill()
    cluster[1].resume()
    assert cluster[1].lent_bytes() > 0
    cluster[0].restart()
    wait_until(lambda: held_bytes(cluster) == 0, "the slabs are free", seconds=SOON)
