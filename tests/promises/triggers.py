"""The requests and faults behind bugs that Spillway has had, which random mixes seldom meet."""
import contextlib
import functools
import os
import struct
import tempfile
from subprocess import DEVNULL
from time import sleep

from .nbd_rules import READ, TRIM, WRITE, Connection
from .rig import M, Device, Host, Program, has_programs, own_cgroup, shell, together, until, within
from .scenarios import hold, in_all


@has_programs()
def calls(rig):
    """Calls that paging has disturbed before. No host fails."""
    rig.cluster([0, 1, 2, 3])
    rig.log("fault", kind="crowded cores")
    os.environ["OUTER_CGROUP_PROCS"] = str(own_cgroup("memory") / "cgroup.procs")
    run_calls(rig, "calls")


def run_calls(rig, table, meanwhile=lambda: None):
    """Runs each program of that table by itself, and then paged, four at a time."""
    rows = shell(rig.tools / table).stdout.splitlines()[rig.rows_of_calls]
    for name, promise in map(str.split, rows):
        command = [rig.tools / table, name, rig.seed]
        shell(*command)  # The control.
        options = ["--total", "128M"] if name.endswith("within_total") else []
        Program(rig, name, command=command, promise=promise, options=options)
        if len(rig.borrowers) % 4 == 0:
            meanwhile()
            together(Program.finish, rig.borrowers[-4:])


def in_parts(scenario):
    """A table of calls in three scenarios, so that others who wait for the swap get their turn."""

    def part(number, rows):
        @functools.wraps(scenario)
        def run(rig):
            rig.rows_of_calls = rows
            scenario(rig)

        run.__name__ = f"{scenario.__name__}_{number}"
        return run

    return part(1, slice(8)), part(2, slice(8, 16)), part(3, slice(16, None))


def rolling_restart(rig):
    """Each agent restarts, with no drain, once all show 0 degraded. One borrower is paused."""
    home, _ = rig.cluster([0, 1, 2])
    disk = Device(rig, 16 * M).do("fill")
    whole = lambda: not any(in_all(h.status(), "degraded_bytes") for h in rig.hosts)
    with disk.paused():
        for host in rig.hosts:
            host.restart(empty_disk=host is not home)
            if not until(whole, 3):
                break
    replies = Connection(disk).pipeline([(READ, at * M, M, b"") for at in range(16)])
    rig.saw("M6", "reads that fail afterwards", sum(bool(error) for error, _ in replies), "==", 0)


def full_rack(rig):
    """One of two racks is full, and so is the borrower's disk. The other rack dies."""
    _, donors = rig.cluster([0, 1, 1, 2, 2], disk_limit=0)
    together(lambda h: h.lend(0), donors[2:])
    disk = Device(rig, 16 * M).begin("fill")
    until(lambda: disk.client.poll() is not None, 8)
    disk.figures()
    rig.lose(donors[:2])
    together(lambda h: h.start(empty_disk=True), donors[:2])
    rig.settle()


@has_programs()
def rejected(rig):
    """A firewall rejects every connection to both holders for 12 s."""
    _, donors = rig.cluster([0, 1, 2])
    disk = Device(rig, 8 * M).do("fill").begin("mix")
    Program(rig, "heap")
    with donors[0].cut("resetting"), donors[1].cut("resetting"):
        sleep(12)
        disk.figures()
    rig.settle()


def known_gone(rig):
    """Both holders die, and come back empty after 8 s. Reads that waited must then end, and fail."""
    _, donors = rig.cluster([0, 1, 2])
    disk = Device(rig, 8 * M).do("fill")
    rig.lose(donors)
    disk.begin("sweep")
    sleep(8)
    together(lambda h: h.start(empty_disk=True), donors)
    ended = until(lambda: disk.client.poll() is not None, 10)
    rig.saw(
        "F4", "a sweep ends within 10 s of all copies being known to be gone", ended, "==", True
    )
    rig.log("swept", name=disk.name, lost_bytes=disk.wait().do("sweep").figures()["lost_bytes"])
    disk.do("fill")
    rig.log("rewritten", names=[disk.name])


def rest_goes_on(rig):
    """Both holders of some pages die for good, and a client that has asked for those leaves."""
    _, donors = rig.cluster([0, 1, 2, 3, 4], slab=2 * M)
    together(lambda h: h.lend(0), donors[2:])
    disk = Device(rig, 8 * M)
    client = Connection(disk)
    client.pipeline([(WRITE, 0, 4 * M, b"a" * 4 * M)])
    together(Host.lend, donors[2:])
    rig.lose(donors[:2])
    client.pipeline([(WRITE, 4 * M, 4 * M, b"b" * 4 * M)])
    for page in range(64):
        client.send(page, READ, page * 4096, 4096)
    sleep(7)
    client.close()
    for what, request in [
        ("a read of a page with both copies", (READ, 5 * M, 4096, b"")),
        ("a write over a whole page that has none", (WRITE, 0, 4096, b"c" * 4096)),
    ]:
        newcomer, error = Connection(disk), None
        newcomer.socket.settimeout(10)
        with contextlib.suppress(TimeoutError):
            ((error, _),) = newcomer.pipeline([request])
        rig.saw("F4", f"the errno of {what}", error, "==", 0)


def device_with_stripes_on(rig, donors, stripes):
    """A 4+2 device, and its client. Each 4 MiB are on one of these sets of donors, and nowhere else.

    A write that is rerouted opens a further stripe. Then nobody can tell where its pages are.
    """
    for _ in range(10):
        disk = Device(rig, len(stripes) * 4 * M, "4+2")
        client = Connection(disk)
        for count, holders in enumerate(stripes, start=1):
            together(lambda h: h.lend(None if h in holders else 0), donors)
            client.pipeline([(WRITE, (count - 1) * 4 * M, 4 * M, b"a" * 4 * M)])
            together(lambda h: h.lend(0), donors)
            sleep(3)  # Until what it has leased ahead is back.
            lent = [sum(t["lent_bytes"] for t in h.status()["tenants"] if t["name"] == disk.name)
                    for h in donors]
            if lent != [M * sum(h in each for each in stripes[:count]) for h in donors]:
                break
        else:
            return disk, client
        disk.finish()
        disk.process.kill()
    raise RuntimeError("writes were rerouted every time")


def coded_rest_goes_on(rig):
    """With 4+2, one stripe loses three members under a read, and another stripe two of them."""
    _, donors = rig.cluster(range(12), slab=M)
    disk, client = device_with_stripes_on(rig, donors, [donors[:6], donors[:2] + donors[6:10]])
    together(Host.lend, donors)
    rig.lose(donors[:3], power=True)
    client.send(0, READ, 0, 4 * M)
    sleep(8)
    newcomer, replies = Connection(disk), None
    newcomer.socket.settimeout(20)
    with contextlib.suppress(TimeoutError):
        replies = newcomer.pipeline([(READ, 4 * M, 4 * M, b"")])
    rig.saw("F4", "pages with four members are read", replies == [(0, b"a" * 4 * M)], "==", True)


def damage_then_reclaim(rig):
    """One holder's memory is spoiled, and before any read has shown that, the other reclaims."""
    rig.cluster([0, 1, 2, 3], slab=8 * M)
    disk = Device(rig, 8 * M).do("fill")
    rig.whole()
    spoiled, sound = rig.holders(disk)[:2]
    spoiled.damage({})
    sound.reclaim()
    sleep(3)


def full_copy_on_write_disks(rig):
    """Both holders' disks, on btrfs, are filled by others. Then both reclaim."""
    _, donors = rig.cluster([0, 1, 2], slab=32 * M)
    for host in donors:
        shell("truncate", "--size=400M", host.folder / "image")
        shell("mkfs.btrfs", host.folder / "image")
        shell("mount", "-o", "loop", host.folder / "image", host.disk)
        host.restart()
    disk = Device(rig, 64 * M).do("fill").do("fill").begin("mix")
    sleep(0.3)
    disk.wait()
    rig.whole()
    rig.log("fault", kind="full disk")
    for host in donors:
        shell("sh", "-c", "! dd if=/dev/zero of=junk bs=64k oflag=direct", cwd=host.disk)
    with disk.paused():
        together(Host.reclaim, donors)
    together(Host.lend, donors)


def no_threads(rig):
    """A device may start no more threads by the time that it first needs its disk."""
    _, donors = rig.cluster([0, 1, 2])
    pids = own_cgroup("pids") / "device"
    pids.mkdir()
    Device(rig, 16 * M, under=within(pids)).do("fill")
    (pids / "pids.max").write_text((pids / "pids.current").read_text())
    together(Host.reclaim, donors)
    sleep(2)


def herd_on_small_donors(rig):
    """100 volumes take a slab each, at once, from two donors that offer more than they have."""
    with tempfile.TemporaryDirectory(dir=rig.record) as disks:  # A tmpfs would count as memory.
        special = {}
        for number in 1, 2:
            host = own_cgroup("memory") / f"host{number}"
            host.mkdir()
            (host / "memory.limit_in_bytes").write_text(str(1024 * M))
            special[number] = {"watch_cgroup": str(host), "disk_directory": f"{disks}/{number}"}
        settings = {"slab": 32 * M, "lend": 2048 * M, "disk_limit": 32 * M}
        _, donors = rig.cluster([0, 1, 2], special=special, **settings)
        Device(rig, 4 * M).do("fill")
        clients = together(lambda _: Connection(Device(rig, M)), range(100))
        for client in clients:
            client.send(0, WRITE, 0, 4096, b"a" * 4096)
        sleep(6)
        for host in donors:
            reclaims = host.status()["reclaims"] if host.alive() else host.start() and None
            rig.saw("F18", f"reclaims on {host.name}, which runs nothing else", reclaims, "==", 0)
        rig.finish()


def fast_clock(rig):
    return ["env", f"LD_PRELOAD={rig.tools / 'fast_clock'}", "CLOCK_FACTOR=100"]


def long_silence(rig):
    """By clocks that run 100 times as fast, a partition lasts 20 minutes and a pause 70."""
    rig.trying("F17")
    _, donors = rig.cluster([0, 1, 2])
    disk = Device(rig, 4 * M, under=fast_clock(rig)).do("fill")
    with donors[0].cut("inbound", "outbound"), donors[1].cut("inbound", "outbound"):
        disk.begin("sweep")
        sleep(12)
    rig.finish()
    _, donors = rig.cluster([0, 1, 2])
    for host in donors:
        host.under = fast_clock(rig)
        host.restart()
    hold(42, Device(rig, 4 * M).do("fill").paused())


def garbled(rig):
    """Bytes change on their way to both holders, in a way that TCP does not notice."""
    _, donors = rig.cluster([0, 1, 2])
    disk = Device(rig, 32 * M)
    with donors[0].cut("garbling"), donors[1].cut("garbling"):
        disk.begin("fill")
        until(lambda: disk.client.poll() is not None, 10)
    disk.wait()
    if rig.whole():
        donors[0].restart(empty_disk=True)


def garbled_replies(rig):
    """For 10 s both holders' replies are altered, and there is no room for a repair."""
    _, donors = rig.cluster([0, 1, 2], slab=4 * M, lend=8 * M, disk_limit=0)
    disk = Device(rig, 8 * M).do("fill")
    with donors[0].cut("garbling_replies"), donors[1].cut("garbling_replies"):
        disk.begin("sweep")
        sleep(10)
    rig.settle()


def slow_link(rig):
    """The network carries 400 kbit/s. Both copies of one read would take it 11 s."""
    shell("ip", "link", "set", "lo", "mtu", 1500)
    rig.cluster([0, 1, 2], slab=M)
    client, data = Connection(Device(rig, M)), rig.random.randbytes(M // 4)
    client.pipeline([(WRITE, 0, len(data), data)])
    rig.log("fault", kind="slow link")
    shell(*"tc qdisc add dev lo root tbf rate 400kbit burst 4k latency 100ms".split())
    client.socket.settimeout(60)
    replies = None
    with contextlib.suppress(TimeoutError):
        replies = client.pipeline([(READ, 0, len(data), b"")])
    rig.saw("F1", "a read ends on a slow link", replies == [(0, data)], "==", True)
    shell("tc", "qdisc", "del", "dev", "lo", "root")
    rig.settle()


def misrouted(rig):
    """For 4 s, calls to each of two holders reach the other. Neither fails."""
    _, (first, second) = rig.cluster([0, 1, 2])
    Device(rig, 4 * M).do("fill")
    rules = "".join(
        f"ip daddr {a.ip} dnat to {b.ip}\n" for a, b in [(first, second), (second, first)]
    )
    table = "table ip wrong { chain output { type nat hook output priority -100\n%s}\n}\n"
    shell("nft", "-f", "-", input=table % rules)
    hold(2.5, first.cut("resetting"), second.cut("resetting"))
    sleep(4)
    shell("nft", "delete table ip wrong")
    hold(2.5, first.cut("resetting"), second.cut("resetting"))
    rig.settle()


def one_small_slab(rig):
    """One donor lends smaller slabs, and is needed for a while. Then there is room for it all."""
    settings = {"slab": 32 * M, "lend": 256 * M, "disk_limit": 0}
    _, (_, away, _) = rig.cluster([0, 1, 2, 3], special={3: {"slab": M}}, **settings)
    away.lend(0)
    rig.log("fault", kind="no room")
    disk = Device(rig, 64 * M).begin("fill")
    sleep(3)
    rig.settle()
    ended = until(lambda: disk.client.poll() is not None, 30)
    rig.saw("B4", "64 MiB are written to three donors of 256", ended, "==", True)
    together(lambda h: h.lend(4096 * M), rig.hosts)


def flapping(rig):
    """A holder's connections are reset twice a second. The others must take its place."""
    rig.cluster([0, 1, 2, 3])
    disk = Device(rig, 16 * M).do("fill").begin("mix")
    holder = rig.holders(disk)[0]
    for _ in range(30):
        hold(0.1, holder.cut("resetting"))
        sleep(0.4)
    rig.settle()


def stalls(rig):
    """Both holders reclaim in turn. The second stands still twice, for less than a second."""
    _, (first, second) = rig.cluster([0, 1, 2], ext4=(1, 2), slab=32 * M)
    Device(rig, 192 * M).do("fill")
    rig.whole()
    first.reclaim()

    def stand_still():
        sleep(0.01)
        for _ in range(2):
            hold(0.85, second.paused())
            sleep(0.002)

    # Not timed: the 2 s count only while the donor runs.
    together(lambda act: act(), [second.raw_reclaim, stand_still])
    rig.settle()


def busy_disks(rig):
    """Both holders reclaim while their hosts' own jobs write to the same disks."""
    _, donors = rig.cluster([0, 1, 2], ext4=(1, 2))
    together(lambda h: h.throttle(64 * M), donors)
    disk = Device(rig, 96 * M).do("fill")
    script = "while :; do dd if=/dev/zero of=$0 bs=4M count=8 oflag=direct conv=notrunc; done"
    jobs = [
        rig.spawn("jobs", *within(host.blkio), "sh", "-c", script, host.disk / f"job{i}")
        for host in donors
        for i in range(4)
    ]
    with disk.paused():
        together(Host.reclaim, donors)
    for job in jobs:
        job.kill()
    together(lambda h: h.throttle(0), donors)
    rig.settle()


def hung_local_disk(rig):
    """The pool is full and the borrower's disk hangs. Then donors have room again."""
    home, donors = rig.cluster([0, 1, 2, 3], ext4=(0,))
    together(lambda h: h.lend(0), donors)
    Device(rig, 8 * M).do("fill")
    disk = Device(rig, 32 * M)
    with home.disk_hung():
        disk.begin("fill")
        sleep(1)
        together(Host.lend, donors)
        ended = until(lambda: disk.client.poll() is not None, 15)
        rig.saw("B4", "writes end once donors have room, with the disk hung", ended, "==", True)
    rig.settle()


@contextlib.contextmanager
def stalled_log(rig):
    """Yields the end of a pipe to log to, and a function that fills it. Nothing reads meanwhile."""
    reader, writer = os.pipe()

    def fill():
        rig.log("fault", kind="unread log")
        second = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(second, b"\n")

    yield writer, fill
    rig.spawn("logs", "cat", stdin=reader, stdout=DEVNULL)


def unread_logs(rig):
    """Nobody reads the logs of a donor and a device, which both have things to say."""
    _, (donor, other, _) = rig.cluster([0, 1, 2, 3])
    with stalled_log(rig) as (log, fill):
        disk = Device(rig, 16 * M, stderr=log).do("fill")
        fill()
        rig.holders(disk)[0].restart(empty_disk=True)
        disk.begin("sweep")
        ended = until(lambda: disk.client.poll() is not None, 10)
        rig.saw("F16", "a device whose log is not read answers", ended, "==", True)
    rig.settle()
    with stalled_log(rig) as (log, fill):
        donor.restart(stderr=log)
        rig.settle()
        other.lend(0)
        Device(rig, 16 * M).do("fill")
        fill()
        reclaims_in_time(rig, donor, "F16", "its log not read")
    rig.settle()


def reclaims_in_time(rig, donor, promise, trouble):
    seconds = donor.raw_reclaim()
    for each in promise, "B3":
        rig.saw(each, f"seconds that a reclaim takes with {trouble}", seconds, "<=", 2)


def resource_limits(rig):
    """A device may write no file over 1 GiB, and a donor has fewer descriptors than borrowers."""
    _, donors = rig.cluster([0, 1, 2], slab=M)
    together(lambda h: h.lend(0), donors)
    Device(rig, 8 * M, under=["prlimit", f"--fsize={1024 * M}"]).do("fill")
    donors[0].under = ["prlimit", "--nofile=64"]
    donors[0].restart()
    donors[1].lend()
    crowd = together(lambda _: Device(rig, M).begin("fill"), range(70))
    sleep(5)
    reclaims_in_time(rig, donors[0], "S1", "no descriptor to spare")
    for disk in crowd:
        disk.wait().finish()
        disk.process.terminate()


def departed_clients(rig):
    """With no room anywhere, 64 clients give up on a write. Another comes to make room."""
    rig.cluster([0, 1, 2], lend=8 * M, slab=2 * M, disk_limit=0)
    disk = Device(rig, 64 * M)
    client = Connection(disk)
    client.pipeline([(WRITE, 0, 8 * M, b"a" * 8 * M)])
    client.close()
    for i in range(64):
        with contextlib.suppress(OSError):
            client = Connection(disk)
            client.send(0, WRITE, 32 * M + i * 4096, 4096, b"b" * 4096)
            sleep(0.02)
            client.close()
    sleep(1)
    replies = None
    with contextlib.suppress(OSError, struct.error):
        replies = Connection(disk).pipeline([(READ, 0, 4, b""), (TRIM, 0, 8 * M, b"")])
    rig.saw("N3", "a newcomer is served", replies == [(0, b"aaaa"), (0, b"")], "==", True)


ALL = [
    *in_parts(calls),
    rolling_restart,
    full_rack,
    rejected,
    known_gone,
    rest_goes_on,
    coded_rest_goes_on,
    damage_then_reclaim,
    full_copy_on_write_disks,
    no_threads,
    herd_on_small_donors,
    long_silence,
    garbled,
    garbled_replies,
    slow_link,
    misrouted,
    one_small_slab,
    flapping,
    stalls,
    busy_disks,
    hung_local_disk,
    unread_logs,
    resource_limits,
    departed_clients,
]
