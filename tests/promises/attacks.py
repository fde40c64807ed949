"""What docs/security.md says that a stranger, a donor and a local user cannot do."""
import contextlib
import shutil
import socket
import subprocess
import sys
from pathlib import Path
from subprocess import PIPE
from time import sleep

from .nbd_rules import WRITE, Connection
from .rig import M, SPILLWAY, Device
from .triggers import reclaims_in_time

NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]

SCRAPE = """
import contextlib, socket, sys
while True:
    with contextlib.suppress(OSError):
        crowd = [socket.create_connection((sys.argv[1], 7461)) for _ in range(30)]
        for each in crowd:
            each.sendall(b"GET /metrics HTTP/1.0\\r\\n\\r\\n")
        crowd[-1].recv(1)
"""

# The agent's close must be the last one, so a child sends the socket after its parent has closed it.
PASS_A_LINGERING_SOCKET = """
import contextlib, os, socket, struct, sys, time
server, peers = socket.create_server(("127.0.0.1", 0)), []
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
for _ in range(200):
    parcel = socket.create_connection(server.getsockname())
    peers.append(server.accept())
    parcel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
    with contextlib.suppress(BlockingIOError):
        while True:
            parcel.send(bytes(65536), socket.MSG_DONTWAIT)
    parcel.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 30))
    control = socket.socket(socket.AF_UNIX)
    control.connect(sys.argv[1])
    if not os.fork():
        server.close()
        time.sleep(0.005)
        with contextlib.suppress(OSError):
            socket.send_fds(control, [b'{"type":"status"}\\n'], [parcel.fileno()])
        os._exit(0)
    parcel.close()
    os.wait()
    control.settimeout(2)
    try:
        control.recv(1)
    except TimeoutError:
        break
    except OSError:
        pass
print(flush=True)
sys.stdin.read()
"""


def stranger(rig):
    """Junk, half-open connections and a flood of scrapes, while a donor serves and reclaims."""
    _, (donor, *_) = rig.cluster([0, 1, 2], special={1: {"metrics": "127.1.0.2:7461"}})
    disk = Device(rig, 32 * M).do("fill").begin("mix")
    rig.log("fault", kind="a stranger")
    callers = [socket.create_connection((donor.ip, 7460)) for _ in range(600)]
    for caller in callers[:200]:
        caller.sendall(rig.random.randbytes(rig.random.choice([1, 216, 5000])))
    floods = [rig.spawn("floods", sys.executable, "-c", SCRAPE, donor.ip) for _ in range(3)]
    newcomer = Device(rig, 4 * M).do("fill")
    rig.saw("X1", "the besieged donor lends", donor in rig.holders(newcomer), "==", True)
    reclaims_in_time(rig, donor, "X1", "a stranger at its ports")
    for flood in floods:
        flood.kill()
    disk.wait()
    rig.settle()


def curious_donor(rig):
    """A donor looks for what a borrower wrote in its own memory."""
    _, (donor, _) = rig.cluster([0, 1, 2], slab=2 * M)
    canary = rig.random.randbytes(32)
    Connection(Device(rig, 4 * M)).pipeline([(WRITE, 0, 4 * M, canary * (4 * M // 32))])
    proc, seen, looked = Path(f"/proc/{donor.process.pid}"), 0, 0
    with open(proc / "mem", "rb", buffering=0) as memory:
        for words in map(str.split, (proc / "maps").read_text().splitlines()):
            low, high = (int(end, 16) for end in words[0].split("-"))
            if words[1].startswith("rw") and high - low <= 1024 * M:
                with contextlib.suppress(OSError):
                    memory.seek(low)
                    seen, looked = seen + memory.read(high - low).count(canary), looked + high - low
    if looked >= 4 * M:
        rig.saw("X2", "pieces of a page in its donor's memory", seen, "==", 0)


def local_user(rig):
    """Another user gives orders, calls a device, and passes the agent a socket that lingers."""
    _, (donor, _) = rig.cluster([0, 1, 2])
    disk = Device(rig, 16 * M).do("fill")
    program = shutil.copy(SPILLWAY, rig.scratch)

    def succeeds(*command):
        command = [*NOBODY, *map(str, command)]
        return not subprocess.run(command, capture_output=True, timeout=30).returncode

    rig.saw(
        "X5", "`status` succeeds", succeeds(program, "status", "--agent", donor.socket), "==", True
    )
    for order in ["lend", 0], ["reclaim", "1G"], ["drain", "--timeout", 1], ["reload"]:
        obeyed = succeeds(program, *order, "--agent", donor.socket)
        rig.saw("X5", f"`{order[0]}` succeeds", obeyed, "==", False)
    rig.saw("X5", "the offer afterwards", donor.status()["offer_bytes"], "==", donor.offer)
    call = "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])"
    rig.saw(
        "N6",
        "another user connects",
        succeeds(sys.executable, "-c", call, disk.socket),
        "==",
        False,
    )
    attack = [*NOBODY, sys.executable, "-c", PASS_A_LINGERING_SOCKET, donor.socket]
    user = rig.spawn("user", *attack, stdin=PIPE, stdout=PIPE)
    user.stdout.readline()
    reclaims_in_time(rig, donor, "X5", "a lingering socket passed to it")
    user.stdin.close()
    sleep(1)
    rig.settle()


ALL = [stranger, curious_donor, local_user]
