"""The faults behind bugs 141 to 242 of volumes and donors, and those that planted bugs need."""
import contextlib
import os
import socket
import threading
from subprocess import DEVNULL
from time import sleep

from .donor_disks import roll_back, snapshot
from .nbd_rules import READ, TRIM, WRITE, Connection
from .rig import M, Device, Host, has_programs, now, shell, together, until
from .scenarios import PROTECTIONS, hold, load
from .triggers import reclaims_in_time


def lend_only(donors, chosen):
    together(lambda h: h.lend(None if h in chosen else 0), donors)


def answers(disk, requests, seconds):
    """The replies to a new client, or None if they are late."""
    client = Connection(disk)
    client.socket.settimeout(seconds)
    with contextlib.suppress(TimeoutError):
        return client.pipeline(requests)
    return None


def reset_calls(rig, donors):
    hold(2.5, *(h.cut("resetting") for h in donors))
    rig.settle()


def relay(address, donor, alter=lambda data, first: data):
    """Passes calls on to a donor, whose replies it may alter. Gives what each caller has sent."""
    server, tapes = socket.create_server((address, 7460)), []

    def carry(source, sink, tape, change):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(change(data, not tape))
                tape += data
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def serve():
        while True:
            with contextlib.suppress(OSError):
                caller, callee = server.accept()[0], socket.create_connection((donor.ip, 7460))
                tapes.append(bytearray())
                for way in (
                    (caller, callee, tapes[-1], lambda data, _: data),
                    (callee, caller, bytearray(), alter),
                ):
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return tapes


def unrecorded_borrower(rig):
    """An agent cannot record a borrower at first. Later that dies while the agent restarts."""
    home, donors = rig.cluster([0, 1, 2])
    obstacle = home.disk / "kept/enrolments"
    shell("rm", "-rf", obstacle)
    obstacle.touch()
    disk = Device(rig, 4 * M).do("fill")
    sleep(3)
    obstacle.unlink()
    sleep(3)
    rig.lose([home])
    disk.die("a device dies whose record had failed at first")
    home.start()
    sleep(31)
    together(Host.status, donors)


def news_on_a_hung_disk(rig):
    """DNS names new peers while an agent's disk hangs. Then it reloads, and reclaims."""
    rig.trying("M9")
    _, (hung, *_) = rig.cluster([0, 1, 2, 3, 4], ext4=(1,))
    names = rig.scratch / "hosts"
    lines = [f"{host.ip} peers.test others.test\n" for host in rig.hosts]
    names.write_text("".join(lines[:3]))
    shell("mount", "--bind", names, "/etc/hosts")
    os.environ["RESOLV_MULTI"] = "on"
    for host in rig.hosts:
        host.reconfigure("", dns="peers.test:7460", dns_interval_seconds=1)
        host.restart()
    Device(rig, 16 * M).do("fill")
    with hung.disk_hung():
        names.write_text("".join(lines))
        sleep(4)
        rig.saw("M9", "the peers of a host whose disk hangs", hung.status()["peers"], "==", 5)
        hung.reconfigure(dns="others.test:7460")
        rig.spawn("reloads", *hung.words("reload"), stdout=DEVNULL)
        sleep(0.5)
        reclaims_in_time(rig, hung, "M9", "a hung disk and a new name in DNS")
    rig.settle()


def withdrawn_secret(rig):
    """A holder keeps the old secret while the others make the three passes."""
    home, (thief, *others) = rig.cluster([0, 1, 2, 3], slab=2 * M)
    disk = Device(rig, 32 * M).do("fill").begin("mix")
    for secrets in ["old", "new"], ["new", "old"], ["new"]:
        for host in home, *others:
            host.secrets(*secrets)
            host.command("reload")
    rig.log("loss", hosts=[thief.name])
    sleep(10)
    before = thief.status()["written_bytes"]
    disk.do("fill")
    taken = thief.status()["written_bytes"] - before
    rig.saw("M3", "bytes sent to a donor that has only the old secret", taken, "==", 0)


def renamed_host(rig):
    """A host gets another name, and its running borrower then spills."""
    home, _ = rig.cluster([0, 1, 2], slab=2 * M)
    disk = Device(rig, 64 * M)
    home.reconfigure(host="host0.example.com")
    home.restart()
    sleep(1)
    disk.do("fill")
    rig.saw("F13", "what a renamed host lends to itself", home.status()["lent_bytes"], "==", 0)
    rig.log("host", host="host0.example.com", rack=home.rack, settings=home.settings)


def unfit_with_parked_slabs(rig):
    """A donor at its `park_limit` reclaims while its disk hangs. The disk then recovers."""
    settings = {"slab": 2 * M, "park_limit": 16 * M, "host_park_limit": 1024 * M, "disk_limit": 0}
    _, (donor, _) = rig.cluster([0, 1, 2], ext4=(1,), **settings)
    disk = Device(rig, 16 * M)
    Connection(disk).pipeline([(WRITE, 0, 16 * M, bytes(16 * M)), (TRIM, 0, M, b"")])
    with donor.disk_hung():
        Connection(disk).send(0, WRITE, 0, 4096, bytes(4096))
        until(lambda: donor.status()["disk_unfit"] or sleep(0.5), 20)
        donor.reclaim()
    donor.lend()
    fit = until(lambda: not donor.status()["disk_unfit"] or sleep(0.2), 10)
    rig.saw("F5", "a mended disk with only parked slabs is fit again", fit, "==", True)


def unread_damage(rig):
    """Copies that nobody reads are spoiled. After the scrubber's turn, the other holder dies."""
    rig.cluster([0, 1, 2, 3], slab=2 * M)
    disk = Device(rig, M).do("fill")
    spoiled, sound = rig.holders(disk)[:2]
    spoiled.damage({})
    sleep(90)
    if rig.whole():
        sound.restart(empty_disk=True)


def sparse_waiting_reads(rig):
    """Twelve clients wait for large reads of a sparse range, whose holders are dead."""
    _, donors = rig.cluster([0, 1, 2, 3, 4], slab=2 * M)
    lend_only(donors, donors[:2])
    disk, data = Device(rig, 33 * M), rig.random.randbytes(M)
    client = Connection(disk)
    client.pipeline([(WRITE, 0, 32 * M, b"a" * 32 * M)])
    client.pipeline([(TRIM, at, 4096, b"") for at in range(0, 32 * M, 8192)])
    sleep(8)  # Until it has packed what is left.
    lend_only(donors, [])
    sleep(3)
    lend_only(donors, donors[2:])
    rig.lose(donors[:2])
    client.pipeline([(WRITE, 32 * M, M, data)])
    crowd = [Connection(disk) for _ in range(12)]
    for each in crowd:
        each.send(0, READ, 0, 32 * M)
    sleep(6)
    replies = answers(disk, [(READ, 32 * M, M, b"")], 20)
    rig.saw("F4", "sound pages are read meanwhile", replies == [(0, data)], "==", True)


def lost_code(rig):
    """A 4+2 volume loses three members for good, and 32 clients read all of it, page by page."""
    _, donors = rig.cluster(range(8), slab=M)
    lend_only(donors, donors[:6])
    disk = Device(rig, 8 * M, "4+2").do("fill")
    rig.lose(donors[:3])
    together(lambda h: h.start(empty_disk=True), donors[:3])
    together(Host.lend, donors)
    reads = [(READ, at, 4096, b"") for at in range(0, 8 * M, 4096)]
    replies = together(lambda i: answers(disk, reads[i::4], 30), [0, 1, 2, 3] * 8)
    rig.saw("F4", "clients whose reads of lost pages never end", replies.count(None), "==", 0)
    rig.log("swept", name=disk.name, lost_bytes=disk.do("sweep").figures()["lost_bytes"])
    disk.do("fill")
    rig.log("rewritten", names=[disk.name])


def altered_challenges(rig):
    """While a volume first spills, somebody on the path zeroes the key in each call's challenge."""
    rig.trying("X1")
    home, donors = rig.cluster([0, 1, 2, 3], slab=2 * M)
    gone = threading.Event()

    def alter(data, first):
        return data[:-32] + bytes(32) if first and not gone.is_set() else data

    for i, donor in enumerate(donors, 1):
        relay(f"127.2.0.{i}", donor, alter)
    home.reconfigure(", ".join(f'{{address = "127.2.0.{i}:7460"}}' for i in (1, 2, 3)))
    home.restart()
    rig.log("fault", kind="altered challenges")
    Device(rig, 4 * M).do("fill")
    sleep(1)
    gone.set()
    reset_calls(rig, donors)


def leased_while_misrouted(rig):
    """Calls to each of two donors reach the other while a volume first spills."""
    _, donors = rig.cluster([0, 1, 2])
    rules = "".join(f"ip daddr {a.ip} dnat to {b.ip}\n" for a, b in [donors, donors[::-1]])
    table = "table ip wrong { chain output { type nat hook output priority -100\n%s}\n}\n"
    rig.log("fault", kind="misrouted")
    shell("nft", "-f", "-", input=table % rules)
    Device(rig, 4 * M).do("fill")
    sleep(2)
    shell("nft", "delete table ip wrong")
    reset_calls(rig, donors)


def repair_with_mixed_slabs(rig):
    """One of two racks lends smaller slabs. With the pool a third full, a donor dies for good."""
    small = {i: {"slab": M} for i in (2, 4, 6)}
    settings = {"slab": 2 * M, "lend": 64 * M, "disk_limit": 0}
    _, donors = rig.cluster([0, 1, 2, 1, 2, 1, 2], special=small, **settings)
    Device(rig, 56 * M).do("fill")
    rig.whole()
    rig.lose(donors[:1])
    rig.log("calm")
    rig.whole()


def raised_slab(rig):
    """A rolling restart raises `slab`, under a volume with a borrow limit."""
    rig.trying("F19")
    rig.cluster([0, 1, 2, 3], slab=M, borrow_limit=8 * M)
    disk = Device(rig, 8 * M)
    for host in rig.hosts:
        host.reconfigure(slab=32 * M)
        host.restart()
    sleep(2)
    rig.whole()
    disk.do("fill")
    lent = sum(host.status()["lent_bytes"] for host in rig.hosts)
    rig.saw("F19", "what is lent to a volume with a limit of 8 MiB", lent, "<=", 8 * M)


def dead_on_an_old_disk(rig):
    """A donor's disk is rolled back to before two deaths. One's agent has restarted since."""
    home, (other, donor, _) = rig.cluster([0, 0, 1, 2], special={0: {"lend": 0}, 1: {"lend": 0}})
    plain, forgotten = (Device(rig, 4 * M, host=host).do("fill") for host in (home, other))
    snapshot(donor)
    plain.die("a disk is rolled back to before a death")
    forgotten.die("a disk is rolled back to before a death and a restart of the agent")
    until(lambda: not donor.status()["lent_bytes"], 10)
    sleep(3)
    other.restart()
    rig.lose([donor])
    roll_back(donor)
    donor.start()
    sleep(31)
    donor.status()


def spoil_a_sector(host, index):
    """Maps a block of a slab to the end of the file system, and takes that end off the device."""
    image, last = host.folder / "image", 4096 * 256 - 1
    sealed = lambda data: [i for i in range(0, len(data), 4096) if data[i : i + 4096].count(0) < 99]
    file = max(host.disk.glob("kept/slabs-*/*"), key=lambda f: len(sealed(f.read_bytes())))
    block = sealed(file.read_bytes())[index] // 4096
    shell("umount", host.disk)
    shell("debugfs", "-w", "-R", f"bmap {file.relative_to(host.disk)} {block} {last}", image)
    shell("mount", "-o", "loop", image, host.disk)
    os.truncate(image, 4095 * M)
    shell("losetup", "-c", shell("findmnt", "-no", "SOURCE", host.disk).stdout.strip())


def bad_sectors(rig):
    """Both holders restart with one unreadable sector each, under different pages."""
    _, donors = rig.cluster([0, 1, 2], ext4=(1, 2), slab=2 * M)
    disk, data = Device(rig, M), rig.random.randbytes(M)
    Connection(disk).pipeline([(WRITE, 0, M, data)])
    with disk.paused():
        rig.lose(donors)
        for index, host in enumerate(donors, 131):
            spoil_a_sector(host, index)
            host.start()
    replies = answers(disk, [(READ, 0, M, b"")], 30)
    rig.saw("B1", "pages with one sound copy each are read", replies == [(0, data)], "==", True)


@has_programs()
def swamped_links(rig):
    """A rack dies under load, and its repair shares narrow links with the clients."""
    links = {"rack_link": 40 * M, "link_file": str(rig.scratch / "links")}
    os.environ["LONG_LAST_CHECK"] = "1"  # On such links it can take over 10 s without being stuck.
    _, donors = rig.cluster([0] + [1, 2, 3, 4] * 3, **links)
    load(rig, PROTECTIONS, ["heap"])
    rack = rig.holders(rig.borrowers[0])[0].rack
    if rig.whole():
        rig.lose([h for h in donors if h.rack == rack], power=True)
        rig.log("calm")
        rig.whole()


def only_the_parked_copy(rig):
    """One holder reclaims when there is no room for a repair. Then the other dies."""
    _, (first, second) = rig.cluster([0, 1, 2], disk_limit=0)
    Device(rig, 16 * M).do("fill")
    first.reclaim()
    sleep(3)
    second.restart(empty_disk=True)


def reclaim_without_a_disk(rig):
    """A donor that has no disk reclaims while its borrower is paused."""
    _, (donor, _) = rig.cluster([0, 1, 2], special={1: {"park_limit": 0}})
    with Device(rig, 16 * M).do("fill").paused():
        began = now()
        rig.log("fault", kind="reclaim", who=donor.name)
        said = donor.command("reclaim", "1024T").stderr
        rig.saw("F21", "seconds until a late reclaim answers", now() - began, "<=", 2)
        rig.saw("F21", "a late reclaim says so", "is late" in said, "==", True)
        for promise in "B3", "S1":
            lent = donor.status()["lent_bytes"]
            rig.saw(promise, "what is still lent, with no disk and a paused borrower", lent, "==", 0)
    until(lambda: not donor.status()["lent_bytes"], 2)
    rig.saw("S1", "what is lent 2 s after the borrower woke", donor.status()["lent_bytes"], "==", 0)
    donor.restart()
    rig.settle()


def only_the_spoiled_copy(rig):
    """One holder's memory is spoiled, and the other is silent while every page is read."""
    rig.cluster([0, 1, 2], slab=8 * M)
    disk = Device(rig, 8 * M).do("fill")
    spoiled, sound = rig.holders(disk)
    spoiled.damage({})
    with sound.paused():
        disk.begin("sweep")
        sleep(3)
    rig.settle()


def rewritten_during_repair(rig):
    """Every page is rewritten while a repair, over slow round trips, is moving the old one."""
    rig.cluster([0, 1, 2, 3, 4], slab=2 * M, delay_us=20000)
    disk = Device(rig, 8 * M).do("fill")
    for _ in range(8):
        disk.begin("fill")
        sleep(rig.random.uniform(0, 0.2))
        rig.holders(disk)[0].reclaim()
        rig.settle()
        disk.do("sweep")


def replayed_call(rig):
    """A stranger records a borrower's whole call, plays it again, and knocks 2,000 times."""
    rig.trying("X1")
    home, (donor, other) = rig.cluster([0, 1, 2], slab=2 * M)
    heard = relay("127.2.0.1", donor)
    home.reconfigure(f'{{address = "127.2.0.1:7460"}}, {{address = "{other.ip}:7460"}}')
    home.restart()
    disk = Device(rig, M).do("fill")
    tape = bytes(max(heard, key=len))
    disk.do("fill")
    log = rig.record / f"{donor.name}.log"
    written, logged = donor.status()["written_bytes"], log.stat().st_size
    for size in [len(tape)] + [500] * 2000:
        with contextlib.suppress(OSError), socket.create_connection((donor.ip, 7460)) as call:
            call.recv(4096)
            call.sendall(tape[:size])
            call.recv(4096)
    rig.saw("X1", "bytes on the tape", len(tape), ">", M)
    rig.saw("X1", "bytes that a replay wrote", donor.status()["written_bytes"] - written, "==", 0)
    rig.saw("X1", "bytes that strangers logged", log.stat().st_size - logged, "<=", 20000)
    if rig.whole():
        other.restart(empty_disk=True)


ALL = [
    unrecorded_borrower,
    news_on_a_hung_disk,
    withdrawn_secret,
    renamed_host,
    unfit_with_parked_slabs,
    unread_damage,
    sparse_waiting_reads,
    lost_code,
    altered_challenges,
    leased_while_misrouted,
    repair_with_mixed_slabs,
    raised_slab,
    dead_on_an_old_disk,
    bad_sectors,
    swamped_links,
    only_the_parked_copy,
    reclaim_without_a_disk,
    only_the_spoiled_copy,
    rewritten_during_repair,
    replayed_call,
]
