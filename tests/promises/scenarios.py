"""What is done to a cluster. Each scenario gets a rig of its own, and leaves a record for judge.py."""
import contextlib
import random
import signal
import struct
import subprocess
import sys
import tempfile
from subprocess import PIPE
from time import monotonic as now, sleep

from .nbd_rules import device
from .rig import (
    EVERYTHING,
    M,
    SPILLWAY,
    Attached,
    Device,
    Host,
    Program,
    has_programs,
    own_cgroup,
    shell,
    together,
    until,
    within,
)

THREE_IN_EACH_OF_FOUR_RACKS = [0] + [1, 2, 3, 4] * 3
PROTECTIONS = ["2", "3", "4+2"]


def load(rig, protections=PROTECTIONS, modes=("heap", "churn", "holes", "uring", "shared")):
    """Starts clients, or replaces the programs that have died."""
    if not rig.borrowers:
        together(lambda d: d.do("fill").begin("mix"), [Device(rig, 64 * M, p) for p in protections])
    for mode in modes:
        if not any(b.name.startswith(mode) and b.alive() for b in rig.borrowers):
            Program(rig, mode)


def in_all(status, figure):
    """Over a host's borrowers. The status's own `totals` has only counters."""
    return sum(borrower[figure] for borrower in status["borrowers"])


def hold(seconds, *faults):
    with contextlib.ExitStack() as stack:
        for fault in faults:
            stack.enter_context(fault)
        sleep(seconds)


def restart_own_agent(rig, pause):
    home = rig.hosts[0]
    running = [b for b in rig.borrowers if b.alive() and b.figures()]
    rig.lose([home])
    sleep(pause)
    # A lasting volume has named files on that disk, whose deletion would be a loss.
    empty_disk = rig.random.random() < 0.5 and not (rig.has_swap or rig.first_names)
    status = home.start(empty_disk)
    listed = {b["name"] for b in status["borrowers"] + status["containers"]}
    rig.saw(
        "M5",
        "borrowers that the new agent omits",
        [b.name for b in running if b.alive() and not {b.name, *b.volumes} <= listed],
        "==",
        [],
    )


def strike(rig, draw, kinds):
    """One disturbance, on hosts that no other has."""
    kind, home = draw.choice(kinds), rig.hosts[0]
    seconds = draw.choice([0.02, 0.1, 0.5, 1, 2, 3.5, 6]) * draw.uniform(0.8, 1.2)
    wanted = draw.sample(rig.hosts[1:], draw.choice([1, 1, 2, 3, len(rig.hosts) - 1]))
    hosts = [
        h
        for h in ([home] if kind in ("borrower", "agent", "own disk") else wanted)
        if h.busy.acquire(False)
    ]
    try:
        up = [h for h in hosts if h.alive()]
        if not up:
            sleep(0.1)
        elif kind == "pause":
            hold(seconds, *(h.paused() for h in up))
        elif kind == "cut":
            hold(
                seconds,
                *(
                    h.cut(
                        *draw.choice(
                            [["inbound"], ["outbound"], ["inbound", "outbound"], ["unreachable"]]
                        )
                    )
                    for h in up
                ),
            )
        elif kind == "reset":
            hold(0.1, up[0].cut("resetting"))
        elif kind in ("disk", "own disk"):
            hold(seconds, *(h.disk_full() for h in up if not h.ext4))
        elif kind == "borrower":
            hold(seconds, draw.choice([b for b in rig.borrowers if b.alive()]).paused())
        elif kind == "agent":
            restart_own_agent(rig, seconds / 3)
        else:
            rig.log("fault", kind=kind)
            size = draw.choice([EVERYTHING, EVERYTHING, 16 * M])
            together(
                {
                    "reclaim": lambda h: h.reclaim(size),
                    "drain": lambda h: h.drain(3),
                    "stop": lambda h: h.lend(0),
                }[kind],
                up,
            )
            sleep(seconds / 2)
            together(Host.lend, up)
    finally:
        for host in hosts:
            host.busy.release()


def unrest(rig, seconds, kinds, strikers=3):
    def go_on(draw):
        while now() < end:
            strike(rig, draw, kinds)
            sleep(draw.uniform(0, 0.3))

    end = now() + seconds
    together(go_on, [random.Random(rig.random.random()) for _ in range(strikers)])


def bouts(rig, share=1):
    end = now() + rig.seconds * share
    while now() < end:
        yield


@has_programs()
def smoke(rig):
    """A little of everything, with nothing broken: the record in which errors are planted."""
    _, donors = rig.cluster([0, 1, 2, 3, 4])
    load(rig, ["2"], ["heap"])
    gone = Device(rig, 8 * M).do("fill")
    rig.holders(gone)[0].reclaim()
    rig.settle()
    gone.die("a device is killed")
    rig.lose(rig.holders(rig.borrowers[0])[:1])
    rig.settle()
    donors[0].drain(20)


@has_programs(PROTECTIONS)
def disturb(rig):
    """Overlapping disturbances of every kind, and no loss."""
    rig.cluster(
        [0, 1, 1, 2, 2, 3, 3, 4, 4],
        hints=rig.random.random() < 0.7,
        ext4=(1, 4),
        lease_seconds=rig.random.choice([5, 15]),
    )
    for host in rig.hosts[1], rig.hosts[4]:
        host.throttle(rig.random.choice([20, 60]) * M)  # Steadily slow.
    for _ in bouts(rig):
        load(rig)
        unrest(
            rig,
            15,
            [
                "pause",
                "cut",
                "cut",
                "reset",
                "disk",
                "own disk",
                "borrower",
                "agent",
                "reclaim",
                "reclaim",
                "drain",
                "stop",
            ],
            strikers=4,
        )
        rig.settle()


@has_programs()
def losses(rig):
    """As many losses as the model allows, each as soon as the status says whole, amid disturbances."""
    _, donors = rig.cluster(THREE_IN_EACH_OF_FOUR_RACKS, hints=rig.random.random() < 0.7)
    bouts_of_loss(rig, donors, PROTECTIONS, 1)


@has_programs(PROTECTIONS[1:])
def double_losses(rig):
    """The same for 3 copies and 4+2, which survive any two donors."""
    _, donors = rig.cluster(THREE_IN_EACH_OF_FOUR_RACKS)
    bouts_of_loss(rig, donors, PROTECTIONS[1:], 2)


def bouts_of_loss(rig, donors, protections, most):
    draw = rig.random
    for _ in bouts(rig):
        load(rig, protections)
        if draw.random() < 0.35:  # Leaves too few donors, so that pages get the lower grades.
            together(Host.reclaim, draw.sample(donors, draw.randint(6, len(donors) - 1)))
            rig.whole(10) or rig.settle()
        holders = rig.holders(draw.choice([b for b in rig.borrowers if b.alive()])) or donors
        victims = draw.sample(holders[:4], min(most, len(holders)))
        if draw.random() < 0.4:
            victims = [h for h in donors if h.rack == victims[0].rack]
        if not rig.whole():
            return
        if draw.random() < 0.4:
            unrest(rig, 1, ["pause", "cut", "drain", "stop", "disk"], strikers=2)
        rig.lose(victims[:1], power=draw.random() < 0.4)
        sleep(draw.choice([0, 0, 0.3]))
        rig.lose(victims[1:], power=draw.random() < 0.4)
        if draw.random() < 0.5:
            empty = draw.random() < 0.5
            together(lambda h: h.start(empty), victims)
        if draw.random() < 0.4:
            together(Host.reclaim, [h for h in donors if h.alive()])
        unrest(
            rig,
            draw.choice([0, 1, 2]),
            ["pause", "cut", "reset", "reclaim", "reclaim", "drain", "disk"],
        )
        rig.settle()


def layouts(rig):
    """Clusters of random shapes, with some donors full or silent. One rack dies, or any donors that may."""
    rig.trying("F20")
    draw = rig.random
    for _ in bouts(rig, share=0.5):
        racks = [
            rack for rack in range(draw.randint(2, 5)) for _ in range(draw.choice([1, 1, 2, 3, 6]))
        ]
        _, donors = rig.cluster(
            [0] + racks, hints=draw.random() < 0.5, slab=draw.choice([1, 2]) * M
        )
        odd = draw.sample(donors, draw.randint(0, len(donors) // 2))
        with contextlib.ExitStack() as stack:
            for host in odd:
                host.lend(draw.choice([0, 4 * M])) if draw.random() < 0.7 else stack.enter_context(
                    host.paused()
                )
            together(lambda p: Device(rig, 16 * M, p).do("fill"), PROTECTIONS)
        if draw.random() < 0.5:
            together(Host.lend, odd)
        rig.whole(2)
        rack = draw.choice(donors).rack
        victims = (
            [h for h in donors if h.rack == rack]
            if draw.random() < 0.7
            else draw.sample(donors, draw.choice([1, 2]))
        )
        rig.lose(victims)
        together(Host.start, victims)
        rig.finish()


def beyond(rig):
    """More losses than the model allows. Programs meet them in test_swap_guests.py."""
    _, donors = rig.cluster([0, 1, 1, 2, 2, 3, 3, 4, 4])
    load(rig, modes=())
    devices = rig.borrowers[:3]
    for _ in range(3):
        victims = rig.random.sample(donors, rig.random.randint(4, 6))
        rig.lose(victims)
        together(lambda h: h.start(empty_disk=True), victims)
        unrest(rig, 2, ["pause", "cut", "reclaim"])
    together(lambda d: d.do("sweep"), devices)
    for disk in devices:
        rig.log("swept", name=disk.name, lost_bytes=disk.figures()["lost_bytes"])
    together(lambda d: d.do("fill"), devices)
    rig.log("rewritten", names=[d.name for d in devices])


@has_programs(PROTECTIONS)
def damage(rig):
    """One donor's pages are swapped, altered and put back as they once were, again and again."""
    rig.cluster([0, 1, 1, 2, 2, 3, 3, 4])
    load(rig)
    victim, earlier = rig.holders(rig.random.choice(rig.borrowers))[0], {}
    for _ in range(6):
        victim.damage(earlier)
        sleep(1)
    rig.log("damaged", pages=sum(b.figures().get("pages_damaged", 0) for b in rig.borrowers))


def storm(rig, start_others=lambda: None):
    """500 borrowers on each of two donors, a tenth of them paused. One reclaims, and then all do."""
    _, donors = rig.cluster([0, 1, 2, 3, 4], slab=M, lend=2048 * M)
    together(lambda h: h.lend(0), donors[2:])
    devices = [
        d for batch in range(20) for d in together(lambda _: Device(rig, M).do("fill"), range(25))
    ]
    start_others()
    rig.log("storm")
    for hosts in donors[:1], donors:
        rig.settle()
        with contextlib.ExitStack() as stack:
            for disk in rig.random.sample(devices, 50):
                stack.enter_context(disk.paused())
            together(Host.reclaim, hosts)
    rig.settle()


def spike(rig):
    """A donor's own job suddenly needs its memory, and nobody tells the agent."""
    host = own_cgroup("memory") / "host"
    host.mkdir()
    (host / "memory.limit_in_bytes").write_text(str(768 * M))
    with tempfile.TemporaryDirectory(
        dir=rig.record
    ) as disk:  # A tmpfs would count as that host's memory.
        _, donors = rig.cluster(
            [0, 1, 2],
            special={1: {"watch_cgroup": str(host), "headroom": 192 * M, "disk_directory": disk}},
        )
        Device(rig, 256 * M).do("fill").begin("mix")
        available = lambda: 768 * M - int((host / "memory.usage_in_bytes").read_text())
        rig.log("fault", kind="spike")
        grow = f"import time; x = b'1' * {available() - 48 * M}; print(flush=True); time.sleep(5)"
        job = rig.spawn("job", *within(host), sys.executable, "-c", grow, stdout=PIPE)
        job.stdout.readline()
        began = now()
        until(lambda: available() >= 192 * M, 4)
        for promise in "B3", "S1":
            rig.saw(
                promise,
                "seconds until the donor has its headroom again",
                round(now() - began, 2),
                "<=",
                2,
            )
        rig.saw("S1", "the status of the donor's own job", job.wait(), "==", 0)
        donors[0].status()


def herd(rig):
    """150 volumes spill at once, just after three empty donors have joined thirteen that are in use."""
    home, donors = rig.cluster([0] + [1, 2, 3, 4] * 4, slab=M, lend=256 * M)
    together(lambda h: h.lend(0), donors[:3])
    together(lambda _: Device(rig, 2 * M).do("fill"), range(50))
    devices = together(lambda _: Device(rig, 2 * M), range(150))
    together(Host.lend, donors[:3])
    together(lambda d: d.do("fill"), devices)
    weigh_herd(rig, home, donors)


def weigh_herd(rig, home, donors):
    lent = [h.status()["lent_bytes"] for h in donors]
    rig.saw(
        "S2", "the fullest donor's load over the mean", max(lent) * len(lent) / sum(lent), "<=", 2
    )
    rig.saw("S2", "bytes on local disk", in_all(home.status(), "disk_bytes"), "==", 0)


@has_programs()
def full(rig):
    """Donors and disk both run out, and then there is room again."""
    home, donors = rig.cluster([0, 1, 1, 2, 2, 3, 3], lend=16 * M, slab=2 * M, disk_limit=16 * M)
    rig.log("fault", kind="no room")
    devices = [Device(rig, 96 * M, p).begin("fill") for p in PROTECTIONS]
    Program(rig, "heap", size=160, wait=False)
    sleep(5)
    rig.log("full")
    for borrower in rig.borrowers:
        rig.saw(
            "F12",
            f"waiting_for_room of {borrower.name}",
            borrower.figures().get("waiting_for_room"),
            "==",
            True,
        )
    unrest(rig, 4, ["pause", "cut", "reclaim", "own disk"])
    for host in donors:
        host.offer = 1024 * M
    began = now()
    rig.settle()
    together(Device.wait, devices)
    until(lambda: not in_all(home.status(), "disk_bytes") or sleep(0.3), began + 30 - now())
    rig.saw(
        "F8", "disk_bytes 30 s after there was room", in_all(home.status(), "disk_bytes"), "==", 0
    )


def freed(rig):
    """Devices die in every way. One donor is sound, one has no disk, and one's disk fails."""
    no_offer = {"lend": 0}
    rig.cluster(
        [0, 0, 0, 1, 2, 3],
        ext4=(5,),
        special={0: no_offer, 1: no_offer, 2: no_offer, 4: {"park_limit": 0}},
    )
    home, crashing, restarting, sound, diskless, failing = rig.hosts
    exits, plain, unheard, reset, sleeper, crashed, unnoticed, rejoined = (
        Device(rig, 8 * M, "3", host).do("fill")
        for host in (home, home, home, home, home, crashing, restarting, restarting)
    )
    for _ in range(30):
        young = Device(rig, 8 * M, "3").begin("fill")
        sleep(rig.random.uniform(0, 0.01))
        young.die("a device is killed as it first spills")
    together(Host.status, rig.hosts)
    with sleeper.paused():
        failing.break_disk()
        exits.die("a device exits", number=signal.SIGTERM)
        plain.die("a device is killed")
        rig.lose([crashing, restarting])
        crashed.die("a device's host crashes")
        unnoticed.die("a device is killed while its agent restarts")
        restarting.start()
        rejoined.die("a device is killed after its agent has restarted")
        sleep(1)
        with sound.cut("resetting"):
            reset.die(
                "a device exits while a donor's connections are reset for 0.5 s",
                number=signal.SIGTERM,
            )
            sleep(0.5)
        with sound.cut("inbound", "outbound"):
            unheard.die("a device exits while a donor is cut off for 8 s", number=signal.SIGTERM)
            sleep(8)
        sleep(23)
        tenants = {t["name"]: t for t in sound.status()["tenants"]}
        rig.saw(
            "F15",
            "parked_bytes of a paused volume",
            tenants.get(sleeper.name, {}).get("parked_bytes", 0),
            ">",
            0,
        )
        Device(rig, 8 * M, "3").do("fill")  # A disk refuses nothing until it is written to.
        sleep(0.5)
        rig.saw("F11", "disk_unfit", failing.status()["disk_unfit"], ">", 0)
        diskless.status()


@has_programs()
def figures(rig):
    """Each way of missing a copy must show at once. Repair is slowed, so that it cannot have ended."""
    home, donors = rig.cluster([0, 1, 2, 3], repair_rate=16 * M)
    disk = Device(rig, 48 * M).do("fill")
    shown = lambda what, figure="degraded_bytes", promise="F3": rig.saw(
        promise, f"{figure} {what}", disk.figures().get(figure), ">", 0
    )
    for what, fault in [
        ("paused", Host.paused),
        ("deaf", lambda h: h.cut("inbound")),
        ("mute", lambda h: h.cut("outbound")),
    ]:
        with fault(rig.holders(disk)[0]):
            shown(f"with a holder {what}")
        rig.settle()
    with disk.paused():
        shown("with the borrower paused")
        rig.lose([home])
        rig.saw(
            "F3",
            "the host's degraded_bytes from a new agent, with the borrower paused",
            in_all(home.start(), "degraded_bytes"),
            ">",
            0,
        )
    rig.settle()
    with rig.holders(disk)[0].paused():
        restart_own_agent(rig, 0)
        shown("from a new agent, with a holder paused")
    rig.settle()
    for what, fault in [
        ("reclaimed", Host.reclaim),
        ("restarted", lambda h: rig.lose([h]) or h.start(empty_disk=True)),
    ]:
        fault(rig.holders(disk)[0])
        shown(f"after a holder has {what}")
        rig.settle()
    program = Program(rig, "heap")
    with donors[0].paused(), donors[1].paused(), donors[2].cut("inbound", "outbound"):
        sleep(5)
        rig.saw("G10", "`waiting` after 5 s", program.figures().get("waiting"), ">", 0)
        sleep(2)  # An idle volume pings every 2 s, and calls a donor silent 3 s later.
        shown("with all holders silent for 7 s", "unreachable_bytes", "F7")
    rig.settle()
    rig.saw("F7", "unreachable_bytes afterwards", disk.figures()["unreachable_bytes"], "==", 0)


@has_programs(PROTECTIONS)
def maintenance(rig):
    """Drains with a loss in their midst, restarts, and a new secret, all under load."""
    home, donors = rig.cluster(THREE_IN_EACH_OF_FOUR_RACKS)
    load(rig)
    for _ in range(3):
        rig.whole()
        victim, *draining = rig.random.sample(rig.holders(rig.borrowers[0]) + donors, 4)
        delay = rig.random.uniform(0, 1)
        together(
            lambda h: sleep(delay) or rig.lose([h])
            if h is victim
            else h.drain(30) and rig.lose([h]),
            {victim, *draining},
        )
        restart_own_agent(rig, 0.5)
        rig.settle()

    def one_pass(hosts, *secrets):
        for host in hosts:
            host.secrets(*secrets)
            rig.saw(
                "M3",
                f"the status of `reload` with {secrets}",
                host.command("reload").returncode,
                "==",
                0,
            )

    for secrets in ["old", "new"], ["new", "old"], ["new"]:
        one_pass(rig.hosts, *secrets)
    rig.log("fault", kind="a missed pass")
    one_pass(donors, "next")
    sleep(6)
    one_pass([home], "next")
    rig.log("missed")
    rig.settle()
    thief = donors[0]
    if thief.drain(30):
        one_pass([thief], "old", "new")
        rig.saw(
            "M3",
            "donors that lend for an old secret",
            len(rig.holders(Device(rig, M, host=thief).do("fill"))),
            "==",
            0,
        )


@has_programs()
def contract(rig):
    """What `run` and `attach` promise besides the right bytes."""
    home, donors = rig.cluster([0, 1, 2, 3])
    paged = rig.tools / "paged"

    def run(script, *options, text="", send=None):
        process = rig.spawn(
            "contract",
            SPILLWAY,
            "run",
            "--memory",
            "48M",
            "--agent",
            home.socket,
            *options,
            "--",
            "sh",
            "-c",
            script,
            stdin=PIPE,
            stdout=PIPE,
            stderr=PIPE,
            text=True,
        )
        if send:
            process.stdout.readline()
            process.send_signal(send)
        with contextlib.suppress(subprocess.TimeoutExpired):
            out, err = process.communicate(text, timeout=60)
            return (
                (128 - process.returncode if process.returncode < 0 else process.returncode),
                out,
                err,
            )
        return "hung", "", ""

    rig.saw(
        "G5",
        "streams and status",
        run("cat; echo b >&2; exit 42", text="a"),
        "==",
        [42, "a", "b\n"],
    )
    rig.saw("G5", "a command that kills itself", run("kill -ABRT $$")[0], "==", 134)
    rig.saw(
        "G5",
        "a child that outlives the command",
        run("(sleep 1; echo late) & exit 3")[:2],
        "==",
        [3, "late\n"],
    )
    for number in (
        signal.SIGTERM,
        signal.SIGINT,
        signal.SIGHUP,
        signal.SIGQUIT,
        signal.SIGUSR1,
        signal.SIGUSR2,
    ):
        rig.saw(
            "G5",
            f"the status after {number.name}",
            run(
                f"trap 'exit 7' {number.value}; echo; for i in $(seq 50); do sleep 0.1; done",
                send=number,
            )[0],
            "==",
            7,
        )
    rig.saw(
        "G7",
        "the limit that the command reads",
        run(
            "cat /sys/fs/cgroup/memory$(sed -n 's/.*:memory://p' /proc/self/cgroup)/memory.limit_in_bytes",
            "--total",
            "160M",
        )[1].strip(),
        "==",
        str(160 * M),
    )
    status, _, said = run(f"exec timeout 20 {paged} hold 400 4 1 1000", "--total", "160M")
    rig.saw(
        "G7",
        "the end of a program past its total",
        [status, "its total is" in said],
        "==",
        [137, True],
    )
    modest = Program(rig, "heap", options=["--total", "160M"], promise="G7")

    crash = (
        f"ulimit -c unlimited; rm -f started; {paged} hold 96 1 1 1000 >started & "
        "until [ -s started ]; do sleep 0.1; done; kill -ABRT $!; wait"
    )

    def pages_in_core(start):
        start(crash)
        for core in rig.scratch.glob("core*"):
            data = core.read_bytes()
            core.unlink()
            words = (struct.unpack_from("QQ", data, at) for at in range(0, len(data) - 16, 4096))
            return sum((b - a) % 2**64 == 0x9E3779B97F4A7C15 for a, b in words)
        return 0

    if control := pages_in_core(lambda script: shell("sh", "-c", script, cwd=rig.scratch)):
        rig.saw("G11", "pages in the core", pages_in_core(run), "==", control)
    modest.finish()

    guests = [Attached(rig, mode) for mode in ("heap", "churn", "shared")]
    sleep(2)
    together(lambda g: g.process.terminate(), guests)
    sleep(2)
    for guest in guests:
        rig.saw(
            "G8",
            f"the `attach` of {guest.name} carries on where the pages do not fit",
            guest.alive(),
            "==",
            True,
        )
        guest.limit(1024 * M)
        sleep(0.3)
        guest.process.terminate()
        rig.saw(
            "G8",
            f"the status of the `attach` of {guest.name} once they fit",
            until(lambda: guest.process.poll() is not None, 30) and guest.process.poll(),
            "==",
            0,
        )
        rig.log("let go", name=guest.name)
    with contextlib.ExitStack() as stack:  # A page that was left in swap now hangs its program.
        for host in donors:
            stack.enter_context(host.paused())
        together(Program.finish, guests)


@has_programs()
def corners(rig):
    """The calls for which the documents make exceptions. No host fails."""
    rig.cluster([0, 1, 2, 3])
    rig.log("fault", kind="crowded cores")
    for name, promise in map(str.split, shell(rig.tools / "corners").stdout.splitlines()):
        command = [rig.tools / "corners", name, rig.seed]
        shell(*command)  # The control.
        Program(rig, name, command=command, promise=promise)
        if len(rig.borrowers) % 4 == 0:
            together(lambda b: b.finish(), rig.borrowers[-4:])
    Attached(rig, "uring", promise="B7")


@has_programs()
def crowded(rig):
    """Many threads change their mappings at once, with too few cores. No host fails."""
    rig.cluster([0, 1, 2, 3], lend=2048 * M)
    rig.log("fault", kind="crowded cores")
    for _ in bouts(rig):
        programs = [
            Program(rig, mode, workers=8, pause=0, wait=False)
            for mode in ["churn", "holes", "holes"] * 3 + ["shared"]
        ]
        until(lambda: all(p.output.stat().st_size or not p.alive() for p in programs), 60)
        sleep(15)
        together(Program.finish, programs)


def outage(rig):
    """Both holders are out of reach for 9 s, in each way. None loses anything."""
    _, donors = rig.cluster([0, 1, 2])
    for reset, sets in (
        (0, ["inbound", "outbound"]),
        (0, ["unreachable"]),
        (0.3, ["inbound", "outbound"]),
    ):
        disk = Device(rig, 8 * M).do("fill").begin("mix")
        hold(reset, *(h.cut("resetting") for h in donors if reset))
        hold(9, *(h.cut(*sets) for h in donors))
        disk.finish()
        disk.process.terminate()


def reclaim_then_loss(rig):
    """One donor reclaims, and a second later another dies."""
    _, (first, second, *spare) = rig.cluster([0, 1, 2, 3, 4])
    together(lambda h: h.lend(0), spare)
    Device(rig, 256 * M).do("fill")
    rig.settle()
    first.reclaim()
    sleep(1)
    rig.lose([second])
    second.start()


def unknown_racks(rig):
    """A volume begins while a rack is down, and `peers` names no racks. That returns, and the other dies."""
    _, donors = rig.cluster([0, 1, 1, 2, 2], hints=False)
    rig.lose(donors[2:])
    disk = Device(rig, 128 * M).do("fill")
    own = disk.figures()
    if own["disk_bytes"] < own["stored_bytes"]:  # Or else every page has a copy outside that rack.
        rig.saw("F3", "degraded_bytes with both copies in one rack", own["degraded_bytes"], ">", 0)
    rig.settle()
    rig.lose(donors[:2])
    together(Host.start, donors[:2])


def slow_disk(rig):
    """Both holders reclaim: with disks that have long been slow, that have just turned so, and with the borrower paused."""
    _, donors = rig.cluster([0, 1, 2], ext4=(1, 2))
    for steady, paused in (True, True), (False, False), (False, True):
        together(lambda h: h.throttle(32 * M if steady else 0), donors)
        disk = Device(rig, 96 * M).do("fill")
        with contextlib.ExitStack() as stack:
            if not steady:
                disk.do("fill")
                for host in donors:
                    stack.enter_context(host.disk_slow(2 * M))
                disk.begin("mix")
                sleep(0.5)
            if paused:
                stack.enter_context(disk.paused())
            together(Host.reclaim, donors)
        together(lambda h: h.throttle(0) or h.lend(), donors)
        disk.finish()
        disk.process.terminate()
        rig.lose(donors)  # So that the next round's disks are measured afresh.
        together(Host.start, donors)


def hung_disk(rig):
    """One donor's file system stops for 5 s while volumes grow and shrink, and that donor reclaims."""
    _, (hung, _) = rig.cluster([0, 1, 2], ext4=(1,))
    Device(rig, 64 * M).do("fill").begin("mix")
    for grow in False, True:
        thaw = contextlib.ExitStack()
        thaw.enter_context(hung.disk_hung())
        if grow:
            Device(rig, 64 * M).begin("fill")
        together(
            lambda act: act(),
            [lambda: sleep(0.3) or hung.reclaim(), lambda: sleep(5) or thaw.close()],
        )
        rig.settle()


def lend_at_home(rig, modes):
    home = rig.hosts[0]
    home.lend()
    rig.log("loans")
    programs = [Program(rig, mode, size=160, memory=64) for mode in modes]
    until(lambda: home.status()["local_used_bytes"] or sleep(0.2), 5)
    return programs


@has_programs()
def loans(rig):
    """Local loans are called, while donors are well, silent or full."""
    home, donors = rig.cluster([0, 1, 2, 3], special={0: {"lend_locally": 1024 * M}})
    lend_at_home(rig, ["hold"])[0].finish()  # Now the agent has measured its disk.
    (first,) = lend_at_home(rig, ["hold"])
    if first.figures().get("loan_used_bytes"):
        rig.saw(
            "L1", "pages_out of a program that fits its loan", first.figures()["pages_out"], "==", 0
        )
    first.finish()
    for trouble in [], ["pause"], ["cut"], ["reclaim"]:
        programs = lend_at_home(rig, rig.random.sample(["heap", "churn", "uring", "shared"], 2))
        together(
            lambda act: act(),
            [lambda: trouble and unrest(rig, 1.5, trouble), lambda: sleep(0.5) or home.reclaim()],
        )
        rig.settle()
        together(Program.finish, programs)


@has_programs()
def late_loans(rig):
    """Local loans are called while their `run` is stopped, and on a disk that has just turned slow."""
    home, donors = rig.cluster([0, 1, 2], ext4=(0,), special={0: {"lend_locally": 1024 * M}})
    for name in "a stopped `run`", "a slow disk and no donors":
        (program,) = lend_at_home(rig, ["hold"])
        if not home.status()["local_used_bytes"]:
            continue
        if "slow" in name:
            together(lambda h: h.lend(0), donors)
        with home.disk_slow(20 * M) if "slow" in name else program.paused():
            _, overdue = together(
                lambda act: act(), [home.reclaim, lambda: sleep(4) or home.status()]
            )
        if overdue["local_used_bytes"]:
            rig.saw(
                "L3",
                f"local_overdue_bytes once it is late, with {name}",
                overdue["local_overdue_bytes"],
                ">",
                0,
            )
        until(lambda: not home.status()["local_lent_bytes"] or sleep(0.2), 10)
        rig.saw(
            "L3",
            f"local_lent_bytes once {name} has passed",
            home.status()["local_lent_bytes"],
            "==",
            0,
        )
        program.finish()


ALL = [
    smoke,
    disturb,
    losses,
    double_losses,
    layouts,
    beyond,
    damage,
    storm,
    spike,
    herd,
    full,
    freed,
    figures,
    maintenance,
    device,
    contract,
    corners,
    crowded,
    outage,
    reclaim_then_loss,
    unknown_racks,
    slow_disk,
    hung_disk,
    loans,
    late_loans,
]
