"""The faults, attacks and calls behind the bugs from 244 on."""
import contextlib
import copy
import os
import shutil
import signal
import socket
import sys
import threading
from subprocess import DEVNULL, PIPE
from time import sleep

from harness import wire

from .donor_disks import snapshot
from .nbd_rules import READ, WRITE, Connection
from .rig import M, SPILLWAY, Device, Host, Program, has_programs, shell, together, until
from .scenarios import hold
from .triggers import reclaims_in_time, run_calls
from .volume_triggers import answers, relay

NOBODY = 65534

RELAY_ONE_CALL = """
import select, socket, sys
server, callee = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
server.bind(sys.argv[1])
server.listen()
print(flush=True)
caller = server.accept()[0]
callee.connect(sys.argv[2])
while True:
    for end in select.select([caller, callee], [], [])[0]:
        (callee if end is caller else caller).sendall(end.recv(65536) or sys.exit())
"""


def await_freeing(donors):
    sleep(31)
    retained = sum(status.get("retained_bytes", 0) for status in together(Host.status, donors))
    donors[0].rig.saw("B5", "what donors keep on disk for volumes they do not list", retained, "==", 0)


def list_peers(host, addresses):
    host.reconfigure(", ".join(f'{{address = "{each}:7460"}}' for each in addresses))
    host.command("reload")


def show_machine(host, boot, cards):
    """Its next agent sees that boot id, no firmware id, and cards with (address, how it was got)."""
    shown = host.folder / "shown"
    (shown / "net").mkdir(parents=True, exist_ok=True)
    (shown / "boot_id").write_text(f"{boot}\n")
    show_cards(host, cards)
    script = (
        f"mount --bind {shown}/net /sys/class/net && "
        f"mount --bind {shown}/boot_id /proc/sys/kernel/random/boot_id && "
        '{ ! [ -d /sys/class/dmi ] || mount -t tmpfs none /sys/class/dmi; } && exec "$@"'
    )
    host.under = ["unshare", "--mount", "sh", "-c", script, "-"]


def show_cards(host, cards):
    for card in host.folder.glob("shown/net/*"):
        shutil.rmtree(card)
    for i, (address, origin) in enumerate(cards):
        card = host.folder / f"shown/net/eth{i}"
        (card / "device").mkdir(parents=True)
        (card / "address").write_text(f"02:00:00:00:00:{address:02x}\n")
        (card / "addr_assign_type").write_text(f"{origin}\n")


def empty_runtime_folder(host):
    shutil.rmtree(host.folder / "agent.sock.enrolments")


def reboots(rig):
    """Three hosts lose power: as they were, with a card taken away, with a random address."""
    rig.cluster([0, 0, 0, 1, 2], special={i: {"lend": 0} for i in range(3)})
    own, second, drawn = (1, 0), (2, 0), (3, 1)
    histories = [
        ("a reboot", [own], [own], [own]),
        ("a reboot that brings a card back", [own, second], [own], [own, second]),
        ("a reboot that draws a card's address anew", [own, drawn], [own, drawn], [own, (4, 1)]),
    ]

    def reboot(host, how, at_first, later, afterwards):
        show_machine(host, "first", at_first)
        host.restart()
        disk = Device(rig, 4 * M, host=host).do("fill")
        show_cards(host, later)
        sleep(12)
        rig.lose([host])
        disk.die(how)
        empty_runtime_folder(host)
        show_machine(host, "second", afterwards)
        host.start()

    together(lambda i: reboot(rig.hosts[i], *histories[i]), range(3))
    await_freeing(rig.hosts[3:])


def clone_without_hardware(rig):
    """A paused borrower's agent returns with a new boot id and no hardware, on a copy of its disk."""
    home, donors = rig.cluster([0, 1, 2])
    show_machine(home, "original", [])
    home.restart()
    disk = Device(rig, 4 * M).do("fill")
    sleep(2)
    with disk.paused():
        rig.lose([home])
        empty_runtime_folder(home)
        shell("mv", home.disk / "kept", home.disk / "original")
        shell("cp", "-a", home.disk / "original", home.disk / "kept")
        for boot, start in ("clone", home.start), ("rebooted clone", home.restart):
            show_machine(home, boot, [])
            start()
            sleep(12)
        listed = [len(host.status()["tenants"]) for host in donors]
        rig.saw("F15", "the volumes that each holder still lists", listed, "==", [1, 1])
    rig.settle()


def misrouted_release(rig):
    """A device dies while calls to one of its holders reach the other. Its agent then restarts."""
    home, donors = rig.cluster([0, 1, 2])
    disk = Device(rig, 4 * M).do("fill")
    rule = f"ip daddr {donors[0].ip} dnat to {donors[1].ip}"
    table = "table ip wrong { chain output { type nat hook output priority -100\n%s\n}\n}\n"
    shell("nft", "-f", "-", input=table % rule)
    disk.die("a device dies while calls are misrouted")
    sleep(3)
    rig.lose([home])
    shell("nft", "delete table ip wrong")
    home.start()
    await_freeing(donors)


def addresses_listed_no_more(rig):
    """Devices lease through a NAT. The donors' own addresses are then listed, and the devices die."""
    home, donors = rig.cluster([0, 1, 2], slab=M)
    outer = [f"127.2.0.{i}" for i in (1, 2)]
    for address, donor in zip(outer, donors):
        relay(address, donor)
    list_peers(home, outer)
    disks = [Device(rig, M).do("fill") for _ in range(3)]
    list_peers(home, [donor.ip for donor in donors])
    for disk in disks:
        disk.die("a device dies whose donors have other addresses now")
    await_freeing(donors)


def relayed_borrowers(rig):
    """Devices reach their agent through relays, which end. One pair are each process 1."""
    home, _ = rig.cluster([0, 1, 2])
    for i, under in enumerate([[], ["unshare", "--pid", "--mount-proc", "--kill-child"]]):
        far = copy.copy(home)
        far.socket = rig.scratch / f"relay{i}.sock"
        command = [*under, sys.executable, "-c", RELAY_ONE_CALL, far.socket, home.socket]
        between = rig.spawn("relays", *command, stdout=PIPE)
        between.stdout.readline()
        Device(rig, 4 * M, host=far, under=under).do("fill")
        rig.log("fault", kind="a relay ends")
        between.kill()
    sleep(12)


def deaths_behind_a_stalled_agent(rig):
    """Devices first spill, and die, while their agent is paused with a question to pass on."""
    home, donors = rig.cluster([0, 1, 2, 3, 4], slab=M)
    disks = [Device(rig, 4 * M) for _ in range(6)]
    with socket.socket(socket.AF_UNIX) as asker:
        asker.connect(str(home.socket))
        home.status()
        with home.paused():
            asker.sendall(b'{"type":"status"}\n')
            together(lambda disk: disk.do("fill"), disks)
            sleep(0.3)
            for disk in disks:
                disk.die("a device dies before its agent has read of its donors")
        await_freeing(donors)


def undecodable_pages(rig):
    """Two members of a code are partly spoiled and a third is paused. The rest is still read."""
    _, donors = rig.cluster(range(7), slab=16 * M, disk_limit=0)
    disk, data = Device(rig, 48 * M, "4+2"), rig.random.randbytes(48 * M)
    for at in range(0, 48 * M, M):
        answers(disk, [(WRITE, at, M, data[at : at + M])], 30)
    with disk.paused():
        together(Host.reclaim, donors)
        rig.log("loss", hosts=[host.name for host in donors[:3]])
        for file in (file for host in donors[:2] for file in host.disk.glob("kept/slabs-*/*")):
            with open(file, "r+b") as slabs:
                os.pwrite(slabs.fileno(), rig.random.randbytes(8 * M), M // 4)
        donors[2].process.send_signal(signal.SIGSTOP)
    crowd = [Connection(disk) for _ in range(4)]
    for i in range(1, 28):
        crowd[i % 4].send(i, READ, i * M, M)
    sleep(6)
    replies = answers(disk, [(READ, 40 * M, 7 * M, b"")], 15)
    rig.saw("F4", "sound pages are read meanwhile", replies == [(0, data[40 * M : 47 * M])], "==", True)
    donors[2].process.send_signal(signal.SIGCONT)
    replies = answers(disk, [(READ, 0, 32 * M, b"")], 30)
    rig.saw("F2", "a code with two spoiled members is read", replies == [(0, data[: 32 * M])], "==", True)


def slow_parked_reads(rig):
    """Both holders have parked a scattered volume, on disks that steadily do 100 reads a second."""
    _, donors = rig.cluster([0, 1, 2], ext4=(1, 2), slab=32 * M)
    disk, data = Device(rig, 32 * M), rig.random.randbytes(32 * M)
    places = rig.random.sample(range(0, 32 * M, 4096), 32 * M // 4096)
    answers(disk, [(WRITE, at, 4096, data[at : at + 4096]) for at in places], 60)

    def throttle(rate):
        for host in donors:
            device = host.disk.stat().st_dev
            limit = f"{os.major(device)}:{os.minor(device)} {rate}"
            (host.blkio / "blkio.throttle.read_iops_device").write_text(limit)

    with disk.paused():
        together(Host.reclaim, donors)
        together(Host.lend, donors)
        throttle(100)
    crowd = [Connection(disk) for _ in range(4)]
    for i in range(32):
        crowd[i % 4].send(i, READ, i * M, M)
    for each in crowd:
        threading.Thread(target=each.stream.read, daemon=True).start()
    counts = [0]
    while len(counts) < 5 and counts[-1] < len(places):
        sleep(25)
        counts.append(disk.figures()["pages_in"])
    rig.saw("F1", f"pages read in the last 25 s, of {counts}", counts[-1] - counts[-2], ">", 0)
    throttle(0)
    replies = answers(disk, [(READ, 0, 32 * M, b"")], 30)
    rig.saw("F1", "the pages are read afterwards", replies == [(0, data)], "==", True)


def lease_churn(rig):
    """A host with the secret leases and releases without end, and then attests its own death."""
    rig.trying("X3")
    settings = {"slab": M, "park_limit": 64 * M, "host_limit": 8 * M}
    _, (donor, _) = rig.cluster([0, 1, 2], ext4=(1,), **settings)
    Device(rig, 4 * M).do("fill")
    call = lambda **options: wire.Caller(donor, b"old" * 8, "127.2.0.1", **options)
    enemy = call()
    for _ in range(20000):
        enemy.lease(0, M)
        enemy.ask(wire.RELEASE, 0)
    taken = sum(file.stat().st_blocks * 512 for file in donor.disk.glob("kept/slabs-*/*"))
    rig.saw("X3", "the disk that is taken under a limit of 64 MiB", taken, "<=", 2 * 64 * M)

    def grab(caller):
        until(lambda: caller.lease(0, M), 20)
        for slab in range(1, 32):
            caller.lease(slab, M)

    grab(enemy)
    call(key=enemy.key, role=wire.WITNESS).send(wire.FAREWELL, flags=wire.ATTESTED)
    until(lambda: len(donor.status()["tenants"]) == 1, 15)
    twins = [call()]
    grab(twins[0])
    twins.append(call(key=enemy.key))
    tenants = [each for each in donor.status()["tenants"] if not each["name"].startswith("device")]
    held = sum(each["lent_bytes"] + each["parked_bytes"] for each in tenants)
    rig.saw("F19", "what a host holds after its own death, of 8 MiB", held, "<=", 8 * M)
    reclaims_in_time(rig, donor, "X3", "a borrower that has churned")
    rig.settle()


def late_slab_files(rig):
    """A holder starts before its slab files are restored, lends, and is then the only one left."""
    _, (late, other) = rig.cluster([0, 1, 2], slab=M, disk_limit=0)
    early, data = Device(rig, 16 * M), rig.random.randbytes(16 * M)
    answers(early, [(WRITE, 0, 16 * M, data)], 30)
    with early.paused():
        snapshot(late)
        late.restart(empty_disk=True)
        shell("cp", "-aT", late.folder / "earlier", *late.disk.glob("kept/slabs-*"))
        newcomer = Device(rig, 4 * M).do("fill")
        rig.saw("F5", "a donor whose files came late lends", late in rig.holders(newcomer), "==", True)
        newcomer.finish()
        newcomer.process.terminate()
        late.restart()
        other.restart(empty_disk=True)
    replies = answers(early, [(READ, 0, 16 * M, b"")], 30)
    rig.saw("F2", "pages in restored files are read", replies == [(0, data)], "==", True)


def traps_of_a_local_user(rig):
    """Another user has made a cluster's folder, as a link to a folder of root's."""
    private, theirs = rig.scratch / "private", rig.scratch / "theirs"
    canary = private / "host0/agent.toml"
    canary.parent.mkdir(parents=True)
    canary.write_text("root's own")
    theirs.mkdir()
    (theirs / "cluster").symlink_to(private)
    shell("chown", "-hR", f"{NOBODY}:{NOBODY}", theirs)
    for words in ["up", "--hosts", 1, "--racks", 1, "--lend", "1M"], ["down"]:
        command = [SPILLWAY, "cluster", *words, "--dir", theirs / "cluster"]
        rig.spawn("clusters", *command, stdout=DEVNULL).wait(60)
    rig.saw("X5", "root's file behind their link", canary.read_text(), "==", "root's own")


def crowded_out(rig):
    """`top` meets a full backlog, and a scrape meets another address's idle connections."""
    home, (donor, _) = rig.cluster([0, 1, 2], special={0: {"metrics": "127.1.0.1:7461"}})
    disk = Device(rig, 4 * M).do("fill")
    top = rig.spawn("tops", *donor.words("top", "--once", "--interval=2"), stdout=PIPE, text=True)
    sleep(1)
    with donor.paused():
        with contextlib.suppress(BlockingIOError):
            while True:
                with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as caller:
                    caller.connect(str(donor.socket))
        sleep(1.7)
    said = top.communicate(timeout=30)[0]
    rig.saw("M10", "`top` says that a living agent is none", "has no agent" in said, "==", False)
    call = lambda source: socket.create_connection((home.ip, 7461), 10, (source, 0))
    with disk.paused(), call("127.2.0.1") as scrape:  # The answer waits for the borrower.
        scrape.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        sleep(0.1)
        crowd = [call("127.2.0.2") for _ in range(200)]
        answer = b""
        with contextlib.suppress(OSError):
            answer = scrape.recv(99)
        rig.saw("X1", f"a scrape is answered beside {len(crowd)} callers", b" 200 " in answer, "==", True)
    rig.settle()


@has_programs()
def late_calls(rig):
    """The calls behind those bugs. No host fails."""
    rig.cluster([0, 1, 2, 3])
    rig.log("fault", kind="crowded cores")
    run_calls(rig, "late_calls")


@has_programs()
def waits_across_pauses(rig):
    """Timed waits are answered in time, while donors are paused for longer than their timeouts."""
    _, donors = rig.cluster([0, 1, 2])
    command = [rig.tools / "late_calls", "answered_waits", rig.seed]
    program = Program(rig, "answered_waits", command=command, promise="B7")
    for _ in range(30):
        if program.alive():
            hold(1.2, *(host.paused() for host in donors))
            sleep(0.7)
    rig.settle()


ALL = [
    reboots,
    clone_without_hardware,
    misrouted_release,
    addresses_listed_no_more,
    relayed_borrowers,
    deaths_behind_a_stalled_agent,
    undecodable_pages,
    slow_parked_reads,
    lease_churn,
    late_slab_files,
    traps_of_a_local_user,
    crowded_out,
    late_calls,
    waits_across_pauses,
]
