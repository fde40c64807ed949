"""Someone with an account on a host, but neither root nor the agent's user."""

import contextlib
import fcntl
import json
import os
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import pytest

from harness import MIB, SPILLWAY, process, spillway
from harness.checks import needs_root

NOBODY = 65534
SOMEBODY = 54321

pytestmark = needs_root


@contextlib.contextmanager
def acting_as(user):
    os.setegid(user)
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


@pytest.fixture
def connect(cleanup, cluster):
    """Connects to a Unix socket as some user. No directory is in the way."""
    cluster.directory.chmod(0o755)

    def connect_as(user, path):
        caller = cleanup.enter_context(socket.socket(socket.AF_UNIX))
        with acting_as(user):
            caller.connect(str(path))
        caller.settimeout(30)
        return caller

    return connect_as


def ask(caller, **request):
    caller.sendall(json.dumps(request).encode() + b"\n")
    return caller.makefile().readline()


def test_they_may_only_look(cluster, secret, connect):
    host = cluster[0]
    before = host.status()
    for request in ("borrow", "lend", "reclaim", "drain", "attach", "reload", "enrolment"):
        assert "only root" in ask(connect(NOBODY, host.socket), type=request)
    answer = ask(connect(NOBODY, host.socket), type="status")
    assert json.loads(answer)["offer_bytes"] == before["offer_bytes"] > 0
    assert secret.decode() not in answer
    assert secret.decode() in ask(connect(0, host.socket), type="borrow")


def test_they_can_open_neither_the_secret_nor_a_device(cluster, victim, connect):
    victim.socket.parent.chmod(0o755)
    with pytest.raises(PermissionError):
        connect(NOBODY, victim.socket)
    with acting_as(NOBODY), pytest.raises(PermissionError):
        (cluster.directory / "secret").read_text()


def test_they_cannot_use_up_the_control_socket(cluster, connect):
    host = cluster[0]
    descriptors = len(process.open_files(host.pid))
    patient = connect(SOMEBODY, host.socket)
    for _ in range(200):
        connect(NOBODY, host.socket)
    assert "offer_bytes" in ask(connect(SOMEBODY, host.socket), type="status")
    assert "offer_bytes" in ask(patient, type="status")
    assert len(process.open_files(host.pid)) < descriptors + 20


def test_they_cannot_make_the_agent_parse_much(cluster, connect):
    caller = connect(NOBODY, cluster[0].socket)
    caller.sendall(b"[" * 8000 + b"\n")
    assert b"too long" in caller.recv(1000)


def test_they_cannot_stand_in_for_the_agent(cleanup, cluster):
    cluster.directory.chmod(0o1777)
    path = cluster.directory / "agent.sock"
    impostor = cleanup.enter_context(socket.socket(socket.AF_UNIX))
    with acting_as(NOBODY):
        impostor.bind(str(path))
        impostor.listen()
    result = spillway("device", "--agent", path, "--size=1M", "--nbd", f"{path}.nbd", check=False)
    assert f"user {NOBODY} listens there" in result.stderr
    assert cleanup.enter_context(impostor.accept()[0]).recv(1) == b""


def test_they_cannot_crash_the_agent_by_standing_in_for_serf(cleanup, cluster):
    impostor = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    cluster[0].configure(serf=f"127.0.0.1:{impostor.getsockname()[1]}")
    cluster[0].restart()
    impostor.settimeout(30)
    for _ in range(3):  # It calls again each time, if it lives.
        with impostor.accept()[0] as line, contextlib.suppress(ConnectionError):
            line.sendall(b"\x91" * MIB)  # Lists within lists.
            while line.recv(1000):
                pass
    assert cluster[0].serving


@pytest.mark.idle
def test_half_open_nbd_connections_lock_nobody_out_and_expire(victim, connect):
    """Only the device's own user can make them."""
    client = victim.connect()
    idlers = [connect(0, victim.socket) for _ in range(100)]
    assert victim.connect().pread(1, 0)
    for idler in idlers:
        while idler.recv(1000):
            pass
    assert client.pread(1, 0)


def lingering_socket(cleanup):
    """Whoever closes it last sleeps for a minute."""
    server = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    parcel = socket.create_connection(server.getsockname())
    cleanup.enter_context(server.accept()[0])
    parcel.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while parcel.send(bytes(MIB)):
            pass
    parcel.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60))
    return parcel


@pytest.mark.parametrize("before, flags", [(b"", 0), (b"x", socket.MSG_OOB), (b"x" * 40000, 0)],
                         ids=["plainly", "with an urgent byte", "behind a refused request"])
def test_they_cannot_hang_the_agent_by_passing_it_a_socket(cluster, cleanup, connect, before, flags):
    host = cluster[0]
    host.pause()  # So that ours is not the last reference.
    caller = connect(NOBODY, host.socket)
    caller.sendall(before)
    with lingering_socket(cleanup) as parcel:
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", parcel.fileno()))
        caller.sendmsg([b"{"], [rights], flags)
    caller.sendall(b"}\n")
    host.resume()
    caller.settimeout(10)
    with contextlib.suppress(ConnectionResetError):
        caller.makefile().read()
    for _ in range(3):
        host.command("status", timeout=10)


def test_nor_can_they_pile_up_threads_that_cannot_end(cluster, cleanup, connect):
    """Closing an end of a pipe takes its lock, which a splice from an idle socket holds."""
    host = cluster[0]
    threads = len(os.listdir(f"/proc/{host.pid}/task"))
    ends = os.pipe()
    parcels = [os.open(f"/proc/self/fd/{ends[0]}", os.O_RDONLY) for _ in range(40)]
    host.pause()
    for parcel in parcels:
        with connect(NOBODY, host.socket) as caller:
            socket.send_fds(caller, [b"{"], [parcel])
        os.close(parcel)
    idle, feeder = map(cleanup.enter_context, socket.socketpair())
    holder = threading.Thread(target=os.splice, args=(idle.fileno(), ends[1], 1))
    holder.start()
    try:
        time.sleep(0.2)
        host.resume()
        host.command("status", timeout=10)
        assert len(os.listdir(f"/proc/{host.pid}/task")) < threads + 5
    finally:
        feeder.send(b"x")
        holder.join()
        for end in ends:
            os.close(end)


@pytest.mark.parametrize("trap", ["theirs", "open to all", "their link"])
def test_cluster_up_writes_into_no_folder_that_they_control(cleanup, trap):
    public = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
    public.chmod(0o1777)
    canary = public / "canary"
    canary.write_text("root's own")
    folder = public / "cluster"
    real = public / "real" if trap == "their link" else folder
    (real / "host0").mkdir(parents=True)
    (real / "host0/agent.log").symlink_to(canary)
    if trap == "their link":
        folder.symlink_to(real)
    if trap == "open to all":
        folder.chmod(0o777)
    else:
        os.lchown(folder, NOBODY, NOBODY)
    cleanup.callback(spillway, "cluster", "down", "--dir", folder, check=False)
    refusal = spillway("cluster", "up", "--dir", folder, "--hosts", 1, "--racks", 1, "--lend", "1M",
                       check=False)
    assert canary.read_text() == "root's own"
    assert refusal.returncode == 1 and "another user" in refusal.stderr


@pytest.mark.parametrize("trap", ["their group's", "inside theirs"])
def test_cluster_up_follows_no_link_in_a_folder_that_they_can_change(cleanup, trap):
    top = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
    private, theirs = top / "private", top / "theirs"
    canary = private / "host0/agent.toml"
    canary.parent.mkdir(parents=True)
    canary.write_text("root's own")
    theirs.mkdir()
    if trap == "their group's":
        os.chown(theirs, 0, NOBODY)
        theirs.chmod(0o2775)
        folder = theirs
        (folder / "host0").symlink_to(canary.parent)
    else:
        os.chown(theirs, NOBODY, NOBODY)
        folder = theirs / "cluster"
        folder.symlink_to(private)
    cleanup.callback(spillway, "cluster", "down", "--dir", folder, check=False)
    refusal = spillway("cluster", "up", "--dir", folder, "--hosts", 1, "--racks", 1, "--lend", "1M",
                       check=False)
    assert canary.read_text() == "root's own"
    assert refusal.returncode == 1 and "another user" in refusal.stderr


def test_top_waits_its_turn_behind_their_calls(cleanup, cluster):
    top = cleanup.enter_context(subprocess.Popen(
        [SPILLWAY, "top", "--once", "--interval=2", "--agent", cluster[0].socket],
        stdout=subprocess.PIPE, text=True))
    time.sleep(1)  # It is between its two readings.
    cluster[0].pause()
    cleanup.callback(cluster[0].resume)
    with contextlib.suppress(BlockingIOError):
        while True:
            with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as caller:
                caller.connect(str(cluster[0].socket))
    time.sleep(1.7)
    cluster[0].resume()
    assert "has no agent" not in top.communicate()[0]


def test_a_lock_on_the_pid_file_keeps_no_agent_from_starting(cluster):
    cluster.directory.chmod(0o755)
    cluster[0].kill()
    with acting_as(NOBODY):
        file = (cluster[0].directory / "agent.pid").open()
    with file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 0, 0, 0))
        cluster[0].restart()
