"""Programs on the machine's own swap, with the pager's faults, limits and verdicts.

A machine has one swap, so only the first host has programs, and they share its protection. All else
on the machine shares that swap too. So nothing here kills or pauses the swap server, or goes beyond
the fault model: revivals.py does the first to a volume and its block layer, and
test_swap_guests.py and tests/swap/test_server_faults.py do both in guests.
"""
import contextlib
import os
import signal
import subprocess
from time import sleep

from harness import machine_swap

from . import donor_disks, late_triggers, operations, pager_triggers, scenarios, triggers
from . import attacks, fleet, volume_triggers
from .rig import EVERYTHING, M, SPILLWAY, Attached, Device, Host, Program, together, until
from .scenarios import PROTECTIONS, hold

AREAS = [f"swap-{number}" for number in range(4)]
SETTINGS = {"engine": "swap", "modelled": True, "swap_areas": len(AREAS)}


def swap_off():
    return subprocess.run([SPILLWAY, "swap", "off"]).returncode


def turn_off(cgroup):
    """Ends the programs and faults that a scenario has left in its cgroup, and then the swap."""
    for members in cgroup.glob("*/**/cgroup.procs"):
        with contextlib.suppress(OSError):
            for pid in members.read_text().split():
                os.kill(int(pid), signal.SIGKILL)
    for pid in (cgroup / "cgroup.procs").read_text().split():
        with contextlib.suppress(OSError), open(f"/proc/{pid}/ns/net") as network:
            os.kill(int(pid), signal.SIGCONT)
            if not os.path.samestat(os.fstat(network.fileno()), os.stat("/proc/self/ns/net")):
                heal = "nsenter --net=/dev/stdin nft flush table ip faults"
                subprocess.run(heal.split(), stdin=network)
    # Never by force: other programs' pages may be in the areas too, and be slow to return.
    handler = signal.signal(signal.SIGTERM, signal.SIG_IGN)
    machine_swap.turn_off()
    signal.signal(signal.SIGTERM, handler)


def held_for_swap(donors):
    tenants = [t for host in donors for t in host.status()["tenants"] if t["name"] in AREAS]
    return sum(t["lent_bytes"] + t["parked_bytes"] for t in tenants)


def on_swap(scenario, protections=PROTECTIONS):
    def run(rig):
        rig.swap_areas = AREAS
        rig.common_settings = {**SETTINGS, "protection": rig.random.choice(protections)}
        rig.trying("W1")
        scenario(rig)
        written = sum(b["pages_out"] for b in rig.hosts[0].status()["borrowers"] if b["name"] in AREAS)
        rig.saw("W1", "pages that the areas took", written, ">", 0)

    run.__name__, run.__doc__ = f"swap_{scenario.__name__}", scenario.__doc__
    return run


def in_parts(scenario):
    """A table of calls in three scenarios, so that others who wait for the swap get their turn."""

    def part(number, rows):
        def run(rig):
            rig.rows_of_calls = rows
            scenario(rig)

        run.__name__, run.__doc__ = f"{scenario.__name__}_{number}", scenario.__doc__
        return run

    return part(1, slice(8)), part(2, slice(8, 16)), part(3, slice(16, None))


def signals(rig):
    """The pager's scenario, whose commands are too small to page, and then a program that does."""
    pager_triggers.signals(rig)
    Program(rig, "heap")


def freed(rig):
    """Programs page together, and die in every way. One outlives the others by 30 s."""
    _, donors = rig.cluster([0, 1, 2, 3], slab=M)
    programs = [Program(rig, "heap", wait=False) for _ in range(4)]
    survivor, exits, killed, orphaned = programs
    until(lambda: all(p.output.stat().st_size for p in programs), 60)
    sleep(5)
    rig.saw("B5", "what donors hold for the living", held_for_swap(donors), ">", 0)
    exits.die("a program exits", number=signal.SIGTERM)
    killed.die("a program is killed", killed.pids()[0])
    orphaned.die("`run` is killed")
    until(lambda: not orphaned.pids(), 5)
    rig.saw("G9", "processes that outlive their `run`", orphaned.pids(), "==", [])
    until(lambda: not exits.alive(), 10)
    sleep(30)
    # A resident page may keep its copy in swap. The slack is that of volume.md, for each area.
    needed = int((survivor.cgroup() / "memory.memsw.usage_in_bytes").read_text())
    allowed = 2 * int(1.28 * needed + len(AREAS) * 4 * M)
    rig.saw("B5", "what donors hold beside a survivor", held_for_swap(donors), "<=", allowed)
    survivor.finish()
    until(lambda: not held_for_swap(donors) or sleep(0.5), 30)
    rig.saw("B5", "what donors hold 30 s after the last program", held_for_swap(donors), "==", 0)


def totals(rig):
    """Programs that fit their totals, while all donors are paused, cut off, slow and full in turn."""
    _, donors = rig.cluster([0, 1, 2], ext4=(1, 2), disk_limit=0)
    start = lambda mode, **more: Program(rig, mode, options=["--total", "160M"], promise="W2", **more)
    for mode in "heap", "uring", "shared":
        start(mode)
    for fault in (
        Host.paused,
        lambda h: h.cut("inbound", "outbound"),
        lambda h: h.cut("unreachable"),
        lambda h: h.disk_slow(2 * M),
    ):
        hold(9, *map(fault, donors))
        rig.settle()
        sleep(1)
    rig.log("fault", kind="no room")
    together(lambda h: h.lend(0), donors)
    start("heap", wait=False)
    sleep(9)
    rig.log("full")
    rig.settle()


def reclaim_then_loss(rig):
    """Of a program's two donors one reclaims, and a second later the other dies."""
    _, (first, second, *spare) = rig.cluster([0, 1, 2, 3, 4])
    together(lambda h: h.lend(0), spare)
    Program(rig, "heap", size=304)
    rig.settle()
    first.reclaim()
    sleep(1)
    rig.lose([second])
    second.start()


def herd_of_programs(rig):
    """A host's 25 containers spill at once, just after three empty donors have joined thirteen."""
    home, donors = rig.cluster([0] + [1, 2, 3, 4] * 4, slab=M, lend=256 * M)
    together(lambda h: h.lend(0), donors[:3])
    together(lambda _: Device(rig, 2 * M).do("fill"), range(50))
    together(Host.lend, donors[:3])
    together(lambda _: Program(rig, "hold", size=32, memory=16, workers=1), range(25))
    scenarios.weigh_herd(rig, home, donors)


def storm_under_programs(rig):
    """The storm, with the host's swap among the borrowers."""
    scenarios.storm(rig, lambda: [Program(rig, mode) for mode in ("heap", "shared")])


def off_and_on(rig):
    """`spillway swap off` under load: with all donors silent, and then with no agent."""
    home, donors = rig.cluster([0, 1, 2, 3])
    programs = [Program(rig, "heap"), Program(rig, "shared"), Attached(rig, "churn")]
    programs[-1].process.kill()  # Its `attach`, which the container does not need.
    for program in programs:  # Its limit holds until `swap off` raises it.
        peak = int((program.cgroup() / "memory.max_usage_in_bytes").read_text())
        rig.saw("G6", f"the peak of {program.name} before `swap off`", peak, "<=", (48 + 8) * M)
        rig.log("limit", name=program.name, bytes=EVERYTHING)
    with donors[0].paused(), donors[1].paused(), donors[2].cut("inbound", "outbound"):
        rig.saw("W3", "the status of `swap off` with silent donors", swap_off(), "!=", 0)
    rig.settle()
    rig.lose([home])
    rig.saw("W3", "the status of `swap off` with no agent", swap_off(), "==", 0)
    rig.saw("W3", "the swap's folder is left", machine_swap.FOLDER.exists(), "==", False)
    rig.log("swap off")
    home.start()
    until(lambda: not held_for_swap(donors) or sleep(0.5), 30)
    rig.saw("W3", "what donors hold after `swap off`", held_for_swap(donors), "==", 0)
    together(Program.finish, programs)
    Program(rig, "heap")


def hostile_container(rig):
    """A container looks into its `run`, the agent and the server, and another borrows without end."""
    rig.trying("X4")
    home, _ = rig.cluster([0, 1, 2], slab=2 * M)
    Program(rig, "heap")
    run = home.words("run", "--memory", "48M")
    for pid in "$$", home.process.pid, machine_swap.server_pid():
        attacks.look_around(rig, run, pid)
    attacks.start_glutton(rig, run)
    own = lambda: next((c for c in home.status()["containers"] if c["name"] == "glutton"), {})
    rig.saw("X4", "it is made to wait", until(lambda: own().get("waiting"), 60), "==", True)
    sleep(2)
    for promise in "X4", "F19":
        rig.saw(promise, "what it has in swap", own().get("swapped_bytes"), "<=", (32 + 16) * M)
    rig.saw("G6", "what it has resident", own().get("resident_bytes"), "<=", (48 + 8) * M)


def local_user(rig):
    """Another user gives orders to a donor of the swap, and passes it a socket that lingers."""
    rig.trying("X5")
    attacks.local_user(rig, lambda: Program(rig, "heap"))


def loans_across_restarts(rig):
    """An agent restarts, with and without its runtime folder, while a loan can hardly leave."""
    home, donors = rig.cluster([0, 1, 2], ext4=(0,), special={0: {"lend_locally": 1024 * M}})
    scenarios.lend_at_home(rig, ["hold"])[0].finish()  # Now the agent has measured its disk.
    for meanwhile in lambda _: None, late_triggers.empty_runtime_folder:
        (program,) = scenarios.lend_at_home(rig, ["hold"])
        held = lambda: int((program.cgroup() / "memory.usage_in_bytes").read_text()) > 72 * M
        rig.saw("L1", "a loan is held", held(), "==", True)
        together(lambda h: h.lend(0), donors)
        with home.disk_slow(2 * M):
            rig.lose([home])
            meanwhile(home)
            home.start()
            status = home.command("reclaim", "1T").returncode
            rig.saw("L3", "reclaim succeeds while the loan is held", held() and not status, "==", False)
        together(Host.lend, donors)
        until(lambda: not held(), 10)
        rig.saw("L3", "it is held 10 s after it could leave", held(), "==", False)
        rig.settle()
        program.finish()


TWO_COPIES = ["2"]  # For scenarios whose programs have that under the pager.
USING_THE_SWAP = [
    on_swap(scenarios.disturb),
    on_swap(scenarios.losses, TWO_COPIES),
    on_swap(scenarios.double_losses, PROTECTIONS[1:]),
    on_swap(scenarios.damage),
    on_swap(scenarios.maintenance),
    on_swap(donor_disks.old_disks),
    on_swap(fleet.zones),
    on_swap(fleet.loss_beside_a_slow_donor),
    on_swap(operations.no_master, PROTECTIONS[:2]),
] + [
    on_swap(scenario, TWO_COPIES)
    for scenario in (
        scenarios.smoke,
        scenarios.full,
        scenarios.figures,
        scenarios.contract,
        scenarios.corners,
        scenarios.crowded,
        scenarios.loans,
        scenarios.late_loans,
        *in_parts(triggers.calls),
        operations.found_containers,
        pager_triggers.hooked_containers,
        pager_triggers.next_jobs,
        *in_parts(pager_triggers.rare_calls),
        *in_parts(pager_triggers.rare_calls_amid_faults),
        signals,
        pager_triggers.stopped_jobs_loan,
        late_triggers.late_calls,
        late_triggers.waits_across_pauses,
        freed,
        totals,
        reclaim_then_loss,
        off_and_on,
        herd_of_programs,
        storm_under_programs,
        hostile_container,
        local_user,
        loans_across_restarts,
        late_triggers.nested_containers,
        fleet.own_rack,
        triggers.rejected,
        volume_triggers.swamped_links,
    )
]
# The rest have no programs, and so turn no swap on. Their agents lock the memory that they lend.
ALL = USING_THE_SWAP + [
    fleet.with_settings(scenario, f"swap_{scenario.__name__}", **SETTINGS)
    for scenario in (
        scenarios.storm,
        scenarios.spike,
        scenarios.herd,
        scenarios.slow_disk,
        scenarios.hung_disk,
    )
]
