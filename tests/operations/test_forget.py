"""`spillway forget` frees the slabs of a host that is gone, and of no other."""

import contextlib
import json
import re
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

from harness import MIB, wait_until, wire
from harness.checks import assert_same, needs_root
from harness.device import accepts
from harness.reboot import PROMISED, await_record, cut_power, held_bytes

SIZE = 8 * MIB

pytestmark = pytest.mark.idle


@pytest.fixture
def cluster(start_cluster, request):
    return start_cluster(hosts=3, lend="64M", slab="4M", lease_seconds=3,
                         **getattr(request, "param", {}))


def await_silence(cluster):
    wait_until(lambda: all(host.status()["leases_expired"] for host in cluster[1:]),
               "the leases have run out")


def lose_the_first_host(cluster, start_device):
    device = start_device(cluster[0], SIZE)
    device.fill()
    cluster[0].kill()
    device.kill()
    await_silence(cluster)


def bytes_on_disk(host):
    return sum(file.stat().st_blocks * 512 for file in host.directory.glob("disk/slabs-*/*"))


@pytest.mark.parametrize("cluster", [{}, {"park_limit": 0}], ids=["disks", "no_disks"], indirect=True)
def test_it_frees_a_lost_hosts_slabs_where_it_runs_and_names_the_other_donors(cluster, start_device):
    lose_the_first_host(cluster, start_device)
    bystander = start_device(cluster[1], SIZE)
    data = bystander.fill()
    first = cluster[1].command("forget", "host0", check=False)
    assert first.returncode == 1 and "`spillway forget host0` on host2" in first.stderr
    assert cluster[2].status()["dropped_bytes"] == 0
    said = first.stdout + cluster[2].command("forget", "host0").stdout
    for donor in cluster[1:]:
        status = donor.status()
        assert status["dropped_bytes"] >= SIZE
        assert re.search(rf"{status['host']} freed {status['dropped_bytes'] // MIB}(\.0+)? MiB", said)
        assert "host0" not in [borrowing["host"] for borrowing in status["lent_to"]]
    wait_until(lambda: bytes_on_disk(cluster[1]) < MIB, "the file system has the room")
    assert_same(bystander.read(), data)
    assert "No donor" in cluster[1].command("forget", "host0").stdout


def test_with_the_operators_key_one_command_frees_every_donor(cluster, start_device, tmp_path):
    key, wrong_key = tmp_path / "key", tmp_path / "wrong"
    key.write_text("a" * 64 + "\n")
    wrong_key.write_text("b" * 64 + "\n")
    [public] = re.findall(r'operator_key = "(\w+)"', cluster[1].command("forget", "--key", key, "nobody").stdout)
    cluster[2].configure(operator_key=public)
    cluster[2].restart()
    lose_the_first_host(cluster, start_device)
    refused = cluster[1].command("forget", "--key", wrong_key, "host0", check=False)
    assert refused.returncode == 1 and cluster[2].status()["dropped_bytes"] == 0
    assert "host2 freed" in cluster[1].command("forget", "--key", key, "host0").stdout
    assert held_bytes(cluster) == 0


def test_a_comment_in_the_key_file_is_no_part_of_the_key(cluster, tmp_path):
    def forget_with(text):
        (tmp_path / "key").write_text(text)
        return cluster[1].command("forget", "--key", tmp_path / "key", "nobody", check=False)

    comment = "# The operator's key, which anybody could guess from this.\n"
    bare = forget_with("a" * 64 + "\n").stdout
    assert "operator_key" in bare
    assert forget_with(f"\ufeff{comment}\n  {comment}" + "a" * 64 + "\r\n").stdout == bare
    assert "needs a line of at least" in forget_with(comment).stderr


def test_a_dead_hosts_slabs_do_not_count_as_degraded(cluster, start_device):
    lose_the_first_host(cluster, start_device)
    shown = cluster[1].command("top", "--cluster").stdout
    assert "cluster: 2 of " in shown and " 0 B degraded" in shown
    assert re.search(r"donors hold [\d.]+ MiB for hosts that are dead or cut off", shown)


def test_it_names_the_donors_that_do_not_answer(cluster, start_device):
    lose_the_first_host(cluster, start_device)
    absent = cluster[2].status()["listen"]
    cluster[2].kill()
    result = cluster[1].command("forget", "host0")
    assert "host1 freed" in result.stdout and f"{absent} did not answer" in result.stderr
    cluster[2].restart(keep_slabs=True)
    await_silence(cluster)
    assert "host2 freed" in cluster[2].command("forget", "host0").stdout
    assert held_bytes(cluster) == 0


def test_it_refuses_a_host_with_a_volume_that_talks(cleanup, cluster, start_device):
    talking, paused = start_device(cluster[0], SIZE), start_device(cluster[0], SIZE)
    talking.fill()
    data = paused.fill()
    [talking_id] = [borrower["volume_id"] % 2**64 for borrower in cluster[0].status()["borrowers"]
                    if borrower["pid"] == talking.process.pid]
    cluster[0].kill()
    paused.process.send_signal(signal.SIGSTOP)
    cleanup.callback(paused.process.send_signal, signal.SIGCONT)
    await_silence(cluster)
    result = cluster[1].command("forget", "host0", check=False)
    assert result.returncode == 1 and "still talking to host" in result.stderr

    # Nor do the donors rely on the command to spare the volume that talks.
    for donor in cluster[1:]:
        line = cleanup.enter_context(socket.socket(socket.AF_UNIX))
        line.connect(str(donor.socket))
        line.sendall(json.dumps({"type": "forget", "host": "host0", "volumes": [talking_id]}).encode() + b"\n")
        assert json.loads(line.makefile().readline()) == {"type": "forgotten", "deleted": [], "releases": []}
    paused.process.send_signal(signal.SIGCONT)
    assert_same(paused.read(), data)


def test_on_a_host_that_has_rebooted_it_spares_the_living(cleanup, cluster, start_device):
    cluster[0].ensure_hardware()
    dead = start_device(cluster[0], SIZE)
    dead.fill()
    cut_power(cluster[0], boot="earlier")
    dead.kill()
    cluster[0].restart()
    paused = start_device(cluster[0], SIZE)
    data = paused.fill()
    paused.process.send_signal(signal.SIGSTOP)
    cleanup.callback(paused.process.send_signal, signal.SIGCONT)
    cluster[2].restart(keep_slabs=True)  # It has to be told of the reboot again.
    wait_until(lambda: all(host.status()["retained_bytes"] and not host.lent_bytes()
                           for host in cluster[1:]), "both are parked", seconds=PROMISED)
    assert "its agent answers" in cluster[1].command("forget", "host0", check=False).stderr
    cluster[0].command("forget", "--dead-only", "host0")
    assert [host.status()["retained_bytes"] for host in cluster[1:]] == [0, 0]
    paused.process.send_signal(signal.SIGCONT)
    assert_same(paused.read(), data)


def test_it_frees_what_a_rolled_back_disk_has_brought_back(cluster, start_device, tmp_path):
    device = start_device(cluster[0], SIZE)
    device.fill()
    record = await_record(cluster[0])
    [slabs] = cluster[1].directory.glob("disk/slabs-*")
    backup = shutil.copytree(slabs, tmp_path / "backup")
    device.kill()
    wait_until(lambda: not record.exists(), "the release is confirmed")
    cluster[0].kill()
    shutil.rmtree(cluster[0].directory / "disk" / "deaths")
    cluster[0].restart()
    cluster[1].wipe()
    shutil.copytree(backup, slabs)
    cluster[1].restart(keep_slabs=True)
    wait_until(lambda: cluster[1].status()["leases_expired"], "the lease has run out")
    assert held_bytes(cluster) >= SIZE
    # The host has lost the volume's key with its record, so it takes the donor's operator.
    result = cluster[0].command("forget", "--dead-only", "host0", check=False)
    assert "`spillway forget --dead-only host0` on host1" in result.stderr
    cluster[1].command("forget", "--dead-only", "host0")
    assert held_bytes(cluster) == 0


def test_it_refuses_on_a_host_whose_name_another_has_too(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=4, lend="64M", slab="4M", lease_seconds=3)
    clone = cluster[3]
    clone.configure(host="host0")
    clone.restart()
    paused = start_device(cluster[0], SIZE)
    data = paused.fill()
    paused.process.send_signal(signal.SIGSTOP)
    cleanup.callback(paused.process.send_signal, signal.SIGCONT)
    await_silence(cluster[:3])
    result = clone.command("forget", "--dead-only", "host0", check=False)
    paused.process.send_signal(signal.SIGCONT)
    assert_same(paused.read(), data)
    assert result.returncode == 1 and cluster[0].status()["listen"] in result.stderr


@pytest.fixture
def paused_device(cleanup, cluster, start_device):
    """One on the first host whose leases have run out. Gives a call that resumes and checks it."""
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    await_silence(cluster)

    def check():
        device.process.send_signal(signal.SIGCONT)
        assert_same(device.read(), data)

    return check


@pytest.fixture
def is_obeyed(cleanup, cluster, paused_device):
    """Tells a donor, from some address, to forget the paused volume."""
    secret = (cluster.directory / "secret").read_bytes().strip()
    [borrower] = cluster[0].status()["borrowers"]

    def tell(donor, source, version):
        caller = wire.Caller(donor, secret, source, role=wire.WITNESS, version=version)
        cleanup.callback(caller.socket.close)
        caller.send(wire.FAREWELL, flags=wire.FORGET,
                    body=struct.pack("<120sq", b"\0host0", borrower["volume_id"]))
        return caller.receive().body != b""

    return tell


def test_the_secret_deletes_nothing_from_any_address(cluster, paused_device, is_obeyed):
    """Not from a third host's, nor the volume's, as behind one NAT, nor the donor's own."""
    for donor in cluster[1:]:
        for source in "127.254.0.1", "127.0.0.1", wire.address_of(donor.status()["listen"])[0]:
            assert not any(is_obeyed(donor, source, version) for version in (5, 6)), source
    paused_device()


def test_on_a_donor_it_spares_what_the_hosts_agent_lists_and_needs_that_agent(cluster, paused_device):
    assert "No donor" in cluster[1].command("forget", "--dead-only", "host0").stdout
    cluster[0].kill()
    result = cluster[1].command("forget", "--dead-only", "host0", check=False)
    assert result.returncode == 1 and "only the agent of host0 knows" in result.stderr
    paused_device()


def test_it_spares_a_paused_volume_whose_records_are_gone(cluster, paused_device):
    await_record(cluster[0])
    cluster[0].kill()
    for records in "agent.sock.enrolments", "disk/enrolments":
        shutil.rmtree(cluster[0].directory / records)
    cluster[0].restart()
    for host in cluster.hosts:
        assert "No donor" in host.command("forget", "--dead-only", "host0").stdout
    paused_device()


def test_it_spares_the_volumes_of_a_host_that_has_been_renamed(cluster, paused_device):
    cluster[0].configure(host="renamed")
    cluster[0].restart()
    said = cluster[1].command("forget", "host0").stdout
    paused_device()
    assert "renamed" in said


def leave_off_the_lists(cluster):
    """As a host that only borrows is. Its peers stay as they were."""
    for host in cluster[1:]:
        address = re.escape(cluster[0].status()["listen"])
        text, found = re.subn(rf'{{[^{{}}]*"{address}"[^{{}}]*}},?', "", host.config.read_text())
        assert found == 1
        host.config.write_text(text)
        host.command("reload")


def test_it_refuses_a_host_whose_agent_answers_though_it_is_nobodys_peer(cluster, paused_device):
    leave_off_the_lists(cluster)
    for donor in cluster[1:]:
        result = donor.command("forget", "host0", check=False)
        assert result.returncode == 1 and "its agent answers" in result.stderr
        assert "No donor" in donor.command("forget", "--dead-only", "host0").stdout
    paused_device()


def test_it_refuses_a_host_whose_agent_has_another_secret(cluster, paused_device, tmp_path):
    secret = tmp_path / "secret"
    secret.touch(0o600)
    secret.write_text("c" * 64 + "\n")
    cluster[0].configure(secret_file=str(secret))
    cluster[0].restart()
    for donor in cluster[1:]:
        result = donor.command("forget", "host0", check=False)
        assert result.returncode == 1 and "does not accept this host's secret. Nothing was deleted" in result.stderr
        assert donor.status()["dropped_bytes"] == 0


def test_it_refuses_a_host_whose_agent_hangs_up_as_while_it_reads_its_disk(cleanup, cluster, paused_device):
    address = wire.address_of(cluster[0].status()["listen"])
    cluster[0].kill()
    agent = cleanup.enter_context(socket.create_server(address))

    def hang_up_on_all():
        with contextlib.suppress(OSError):
            while True:
                agent.accept()[0].close()

    threading.Thread(target=hang_up_on_all, daemon=True).start()
    cleanup.callback(agent.shutdown, socket.SHUT_RDWR)
    for donor in cluster[1:]:
        assert "something runs at" in donor.command("forget", "host0", check=False).stderr
    paused_device()


def test_it_finds_an_agent_that_has_moved_since_the_slabs_were_leased(cleanup, cluster, start_device):
    device = start_device(cluster[0], SIZE)
    data = device.fill()
    ip, port = wire.address_of(cluster[0].status()["listen"])
    cluster[0].configure(listen=f"{ip.rpartition('.')[0]}.200:{port}")
    cluster[0].restart()
    device.status()
    assert_same(device.read(), data)
    data = device.fill()  # Each donor answers a write after it has been told.
    device.process.send_signal(signal.SIGSTOP)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    await_silence(cluster)
    for donor in cluster[1:]:
        assert "its agent answers" in donor.command("forget", "host0", check=False).stderr
    device.process.send_signal(signal.SIGCONT)
    assert_same(device.read(), data)


def test_it_frees_a_lost_host_that_was_nobodys_peer(cluster, start_device):
    leave_off_the_lists(cluster)
    lose_the_first_host(cluster, start_device)
    cluster[1].command("forget", "host0", check=False)
    assert "did not answer" not in cluster[2].command("forget", "host0").stderr
    assert held_bytes(cluster) == 0


@needs_root
@pytest.mark.parametrize("fate", ["paused", "killed"])
def test_it_spares_a_volume_that_an_agent_in_a_container_finds_under_a_new_name(cleanup, cluster, start_device, fate):
    state = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))) / "state"

    def start_in_container():
        cluster[0].kill()
        agent = cleanup.enter_context(subprocess.Popen(
            ["unshare", "--pid", "--mount-proc", "--kill-child", cluster[0].program, "agent", "--config", config]))
        cleanup.callback(agent.kill)
        wait_until(lambda: cluster[0].command("status", check=False).returncode == 0, "it serves")
        return agent

    config = cluster[0].directory / "contained.toml"
    settings = re.sub(r"(?m)^pid_file = .*\n", "", cluster[0].config.read_text())
    config.write_text(settings)
    first = start_in_container()
    device = start_device(cluster[0], SIZE, state=state if fate == "killed" else None)
    data = device.fill()
    await_record(cluster[0])
    device.process.send_signal(signal.SIGSTOP if fate == "paused" else signal.SIGKILL)
    cleanup.callback(device.process.send_signal, signal.SIGCONT)
    first.kill()
    wait_until(lambda: not accepts(cluster[0].socket), "the agent has gone")
    await_silence(cluster)
    config.write_text(settings.replace('host = "host0"', 'host = "renamed"'))
    start_in_container()
    for donor in cluster[1:]:
        assert "now called renamed" in donor.command("forget", "host0").stdout
    device.process.send_signal(signal.SIGCONT)
    assert_same((device if fate == "paused" else start_device(cluster[0], SIZE, state=state)).read(), data)
