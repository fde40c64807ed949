"""Slow donors, the borrower's own rack, zones, and the settings that spare donors' disks."""
import contextlib
import functools
import signal
from concurrent.futures import ThreadPoolExecutor
from time import monotonic as now, sleep

from . import scenarios
from .rig import M, Device, Program, during, has_programs, together, until
from .scenarios import PROTECTIONS, load

MATES_AND_FOUR_RACKS = [0, 0, 0] + [1, 2, 3, 4] * 2


def with_settings(scenario, name, **settings):
    """The same scenario, among agents that all have these settings too."""

    @functools.wraps(scenario)
    def run(rig):
        rig.common_settings = {**rig.common_settings, **settings}
        scenario(rig)

    run.__name__ = name
    return run


@contextlib.contextmanager
def stuttering(host, milliseconds):
    """Its agent is stopped for so long at a time, and runs for a millisecond in between."""
    stopping = []

    def stutter():
        while not stopping:
            host.process.send_signal(signal.SIGSTOP)
            sleep(milliseconds / 1000)
            host.process.send_signal(signal.SIGCONT)
            sleep(0.001)

    with ThreadPoolExecutor(1) as pool:
        begin, end = lambda: pool.submit(stutter), lambda: stopping.append(True)
        with during(host.rig, "stutter", host.name, begin, end):
            yield


def sweeps_a_second(disk, seconds):
    began, sweeps = now(), 0
    while now() < began + seconds:
        disk.do("sweep")
        sweeps += 1
    return sweeps / (now() - began)


def most_read(donors):
    return max(donors, key=lambda host: host.status()["read_bytes"])


def slow_donor(rig):
    """The donor that serves most of a volume's reads stutters, for 2, 5 and 20 ms at a time."""
    rig.trying("F24")
    for milliseconds in 2, 5, 20:
        _, donors = rig.cluster([0, 1, 2, 3, 4])
        disk = Device(rig, 128 * M).do("fill")
        healthy = sweeps_a_second(disk, 3)
        with stuttering(most_read(donors), milliseconds):
            is_shown = lambda: disk.figures()["slow_donors"] or sleep(0.3)
            slowed, shown = together(
                lambda act: act(), [lambda: sweeps_a_second(disk, 5), lambda: until(is_shown, 5)]
            )
        stalls = f"with stalls of {milliseconds} ms"
        rig.saw("F24", f"the slowdown of reads {stalls}", round(healthy / slowed, 2), "<=", 1.5)
        rig.saw("F24", f"slow_donors {stalls}", shown, ">", 0)
        rig.finish()


@has_programs(PROTECTIONS)
def loss_beside_a_slow_donor(rig):
    """While volumes are leaving a donor that stutters, another of their donors dies."""
    rig.trying("F24")
    _, donors = rig.cluster(MATES_AND_FOUR_RACKS)
    load(rig, PROTECTIONS, ["heap"])
    for milliseconds in 5, 20:
        slow = most_read(donors)
        with stuttering(slow, milliseconds):
            sleep(rig.random.uniform(1, 8))
            if not rig.whole():
                return
            victim = next(host for host in rig.holders(rig.borrowers[0]) if host is not slow)
            victim.restart(empty_disk=True)
            sleep(2)
        rig.settle()


@has_programs()
def own_rack(rig):
    """The borrower's rack is cut off from the others, and later its other hosts die."""
    rig.trying("F25")
    _, donors = rig.cluster(MATES_AND_FOUR_RACKS)
    mates, others = donors[:2], donors[2:]
    disk = Device(rig, 64 * M).do("fill").do("sweep")
    near, far = (sum(host.status()["read_bytes"] for host in hosts) for hosts in (mates, others))
    rig.saw("F25", "the share of reads that left the rack", round(far / (near + far), 2), "<=", 0.25)
    with contextlib.ExitStack() as stack:
        for host in others:
            stack.enter_context(host.cut("inbound", "outbound"))
        disk.begin("sweep")
        until(lambda: disk.client.poll() is not None, 10)
        rig.saw("F25", "the end of a sweep in a rack that is cut off", disk.client.poll(), "==", 0)
    rig.settle()
    disk.wait().begin("mix")
    Program(rig, "heap")
    if rig.whole():
        rig.lose(mates, power=True)
        together(lambda host: host.start(empty_disk=True), mates)
        rig.settle()


@has_programs(PROTECTIONS)
def zones(rig):
    """Three zones have two racks each. Each zone's donors die in turn, and come back empty."""
    rig.trying("F26")
    racks = [0] + [0, 1, 2, 3, 4, 5] * 2
    special = {number: {"zone": f"zone{rack // 2}"} for number, rack in enumerate(racks)}
    _, donors = rig.cluster(racks, special=special)
    load(rig, PROTECTIONS, ["heap"])
    for zone in rig.random.sample(range(3), 3):
        if not rig.whole():
            return
        victims = [host for host in donors if host.domain == f"zone{zone}"]
        rig.lose(victims, power=rig.random.random() < 0.5)
        together(lambda host: host.start(empty_disk=True), victims)
        rig.settle()


ALL = [
    slow_donor,
    loss_beside_a_slow_donor,
    own_rack,
    zones,
] + [
    with_settings(scenario, f"unsaved_{scenario.__name__}", unsaved_limit=64 * M)
    for scenario in (scenarios.disturb, scenarios.losses, scenarios.reclaim_then_loss)
]
