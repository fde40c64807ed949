"""What docs/security.md says that a stranger, a donor, a borrower, a container and a local user cannot do."""
import contextlib
import json
import shutil
import socket
import subprocess
import sys
from pathlib import Path
from subprocess import PIPE
from time import sleep

from harness import machine_swap, wire

from .nbd_rules import WRITE, Connection
from .rig import M, SPILLWAY, Device, Program, has_programs, until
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

# It counts the pieces of the secret in its own memory, once paged, without ever making that string.
LOOK_AROUND = r"""
import contextlib, ctypes, os, re, sys
ballast = os.urandom(96 << 20)
own = [line.split() for line in open("/proc/self/maps")]
pieces = 0
for words in own:
    low, high = (int(end, 16) for end in words[0].split("-"))
    if words[1].startswith("rw") and high - low < 64 << 20:
        pieces += len(re.findall(rb"(?:old){8}", (ctypes.c_char * (high - low)).from_address(low)))
opened = []
for name in "mem", "environ", "fd":
    with contextlib.suppress(PermissionError):
        os.close(os.open(f"/proc/{sys.argv[1]}/{name}", os.O_RDONLY))
        opened.append(name)
links = []
for number in os.listdir("/proc/self/fd"):
    with contextlib.suppress(OSError):
        links += [os.readlink(f"/proc/self/fd/{number}")] * (int(number) > 2)
print(pieces, opened, links)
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


def hostile_borrower(rig):
    """A host with the secret goes for another's slabs, takes all the room, and ignores a reclaim."""
    rig.trying("X3")
    _, (donor, other) = rig.cluster([0, 1, 2], slab=M, lend=32 * M)
    Device(rig, 8 * M).do("fill")
    call = lambda source: wire.Caller(donor, b"old" * 8, source)
    chunk = 256 * 1024
    extent = wire.EXTENT.pack(0, chunk)

    def grab(caller):
        """Takes all the slabs that it can. Gives how many, and how many of those were not blank."""
        count = dirty = 0
        while caller.lease(count, M):
            dirty += caller.ask(wire.READ, count, extent).payload != bytes(chunk)
            caller.ask(wire.WRITE, count, extent, b"x" * chunk)
            count += 1
        return count, dirty

    first = call("127.2.0.1")
    obeyed = sum(
        first.ask(kind, slab, *rest).outcome != wire.NO_SUCH_SLAB
        for slab in range(32)
        for kind, *rest in [
            (wire.READ, extent),
            (wire.WRITE, extent, bytes(chunk)),
            (wire.RELEASE,),
        ]
    )
    rig.saw("X3", "requests for another's slabs that are obeyed", obeyed, "==", 0)
    rig.saw("X3", "slabs that it may have of an idle donor", grab(first)[0], ">", 0)
    first.ask(wire.FAREWELL)
    hog = call("127.2.0.2")
    rig.saw("X3", "slabs with an earlier tenant's bytes", grab(hog)[1], "==", 0)
    needy = Device(rig, 2 * M).do("fill")
    served = until(lambda: hog.ask(wire.PING) and not needy.figures()["disk_bytes"], 60)
    for promise in "X3", "F19":
        rig.saw(promise, "a volume in need gets room beside a hog", served, "==", True)
    kept = hog.ask(wire.READ, 0, extent).payload == b"x" * chunk
    rig.saw("F19", "what was ousted is still there", kept, "==", True)
    reclaims_in_time(rig, donor, "X3", "a borrower that does not answer")
    rig.settle()
    other.restart(empty_disk=True)


def look_around(rig, run, pid):
    """A container looks for the secret, and into that process. `$$` stands for its own `run`."""
    script = f'exec "$@" {pid}'
    spy = rig.spawn(
        "spy",
        "sh",
        "-c",
        script,
        "-",
        *run,
        "--",
        *NOBODY,
        sys.executable,
        "-c",
        LOOK_AROUND,
        stdout=PIPE,
        text=True,
    )
    found = spy.communicate(timeout=90)[0].strip()
    rig.saw("B7", "the status of a program that reads its own mappings", spy.returncode, "==", 0)
    rig.saw("X4", "secrets, files of Spillway's and descriptors found", found, "==", "0 [] []")


@has_programs()
def hostile_container(rig):
    """A container looks into its `run`, the agent and the server, and another borrows without end."""
    rig.trying("X4")
    home, _ = rig.cluster([0, 1, 2], slab=2 * M)
    Program(rig, "heap")
    run = home.words("run", "--memory", "48M")
    for pid in "$$", home.process.pid, machine_swap.server_pid():
        look_around(rig, run, pid)
    report = rig.scratch / "glutton.json"
    limits = ["--report", report, "--borrow-limit", "32M", "--disk-limit", "16M"]
    glutton = rig.spawn(
        "glutton", *run, *limits, "--", rig.tools / "paged", "hold", 400, 1, 1, 0, stdout=PIPE
    )
    until(lambda: glutton.poll() is not None, 60)
    rig.saw("X4", "its status", glutton.poll(), "==", 137)
    peak = json.loads(report.read_text())["peak_remote_bytes"]
    for promise in "X4", "F19":
        rig.saw(promise, "the most that it had in swap", peak, "<=", (32 + 16) * M)


@has_programs()
def local_user(rig):
    """Another user gives orders, calls a device, and passes the agent a socket that lingers."""
    rig.trying("X5")
    _, (donor, _) = rig.cluster([0, 1, 2])
    Program(rig, "heap")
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


ALL = [stranger, curious_donor, hostile_borrower, hostile_container, local_user]
