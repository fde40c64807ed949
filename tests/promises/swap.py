"""What only the machine's swap is held to, and the setting up of every scenario that has programs.

A machine has one swap, so only the first host has programs, and they share its protection. All else
on the machine shares that swap too. So no scenario kills or pauses the swap server, or takes programs
beyond the fault model: revivals.py does the first to a volume and its block layer, and
test_swap_guests.py and tests/swap/test_server_faults.py do both in guests.
"""
import contextlib
import os
import signal
import subprocess
from time import sleep

from harness import machine_swap

from . import late_triggers, scenarios
from .rig import AREAS, EVERYTHING, M, SPILLWAY, Attached, Device, Host, Program
from .rig import has_programs, together, until
from .scenarios import hold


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


def is_needed_by(scenario):
    return hasattr(scenario, "swap_protections")


def play(scenario, rig):
    """Plays one that has programs."""
    rig.has_swap = True
    protection = rig.random.choice(scenario.swap_protections)
    rig.common_settings = {**rig.common_settings, "protection": protection}
    rig.trying("W1")
    scenario(rig)
    written = sum(b["pages_out"] for b in rig.hosts[0].status()["borrowers"] if b["name"] in AREAS)
    rig.saw("W1", "pages that the areas took", written, ">", 0)


@has_programs()
def freed_programs(rig):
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


@has_programs()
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


@has_programs()
def reclaim_then_loss_under_a_program(rig):
    """Of a program's two donors one reclaims, and a second later the other dies."""
    _, (first, second, *spare) = rig.cluster([0, 1, 2, 3, 4])
    together(lambda h: h.lend(0), spare)
    Program(rig, "heap", size=304)
    rig.settle()
    first.reclaim()
    sleep(1)
    rig.lose([second])
    second.start()


@has_programs()
def herd_of_programs(rig):
    """A host's 25 containers spill at once, just after three empty donors have joined thirteen."""
    home, donors = rig.cluster([0] + [1, 2, 3, 4] * 4, slab=M, lend=256 * M)
    together(lambda h: h.lend(0), donors[:3])
    together(lambda _: Device(rig, 2 * M).do("fill"), range(50))
    together(Host.lend, donors[:3])
    together(lambda _: Program(rig, "hold", size=32, memory=16, workers=1), range(25))
    scenarios.weigh_herd(rig, home, donors)


@has_programs()
def storm_under_programs(rig):
    """The storm, with the host's swap among the borrowers."""
    scenarios.storm(rig, lambda: [Program(rig, mode) for mode in ("heap", "shared")])


@has_programs()
def off_and_on(rig):
    """`spillway swap off` under load: with all donors silent, and then with no agent."""
    home, donors = rig.cluster([0, 1, 2, 3])
    programs = [Program(rig, "heap"), Program(rig, "shared"), Attached(rig, "churn")]
    programs[-1].process.kill()  # Its `attach`, which the container does not need.
    for program in programs:  # `swap off` lifts the limit of a job of `run`.
        peak = int((program.cgroup() / "memory.max_usage_in_bytes").read_text())
        rig.saw("G6", f"the peak of {program.name} before `swap off`", peak, "<=", (48 + 8) * M)
        rig.log("limit", name=program.name, bytes=EVERYTHING)
    rig.saw("W12", "the status of `swap off` while a limit is too low", swap_off(), "!=", 0)
    with donors[0].paused(), donors[1].paused(), donors[2].cut("inbound", "outbound"):
        programs[-1].limit(1024 * M)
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


@has_programs()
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


ALL = [
    freed_programs,
    totals,
    reclaim_then_loss_under_a_program,
    herd_of_programs,
    storm_under_programs,
    off_and_on,
    loans_across_restarts,
]
