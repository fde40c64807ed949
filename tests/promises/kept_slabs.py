"""Donors that keep slabs rather than drop them: late reclaims, unparking, and `spillway forget`."""
from contextlib import nullcontext
from time import monotonic as now, sleep

from .revivals import held_for
from .rig import EVERYTHING, M, Device, Host, together, until


def late_reclaims(rig):
    """Both holders reclaim while the borrower is paused: with no disks, and behind hung ones."""
    rig.trying("F21")

    def reclaim(host):
        began = now()
        rig.log("fault", kind="reclaim", who=host.name)
        status = host.command("reclaim", EVERYTHING).returncode
        rig.saw("F21", "seconds until a late reclaim answers", round(now() - began, 2), "<=", 2)
        rig.saw("F21", "the status of a late reclaim", status, "==", 1)
        rig.saw("F21", "overdue_bytes", host.status().get("overdue_bytes"), ">", 0)

    def memory_returns(donors):
        lent = lambda: sum(host.status()["lent_bytes"] for host in donors)
        until(lambda: not lent(), 3)
        rig.saw("F21", "what is lent 3 s after the pages could leave", lent(), "==", 0)
        rig.settle()

    _, donors = rig.cluster([0, 1, 2], park_limit=0)
    with Device(rig, 16 * M).do("fill").paused():
        together(reclaim, donors)
    memory_returns(donors)
    rig.finish()

    _, donors = rig.cluster([0, 1, 2], ext4=(1, 2), unsaved_limit=64 * M, slab=32 * M)
    disk = Device(rig, 8 * M).do("fill")
    with donors[0].disk_hung(), donors[1].disk_hung(), disk.do("fill").paused():
        together(reclaim, donors)
    memory_returns(donors)


def last_copies(rig):
    """Under each way of saving, all holders reclaim at once. Then one dies, and the last reclaims."""
    rig.trying("F9")
    rig.trying("F29")
    for settings in {}, {"park_limit": 0}, {"unsaved_limit": 64 * M}:
        for borrower_is_paused in False, True:
            # With no third donor and no local disk, the pages have nowhere else to go.
            _, donors = rig.cluster([0, 1, 2], disk_limit=0, **settings)
            disk = Device(rig, 8 * M).do("fill")
            for dead, holders in ([], donors), (donors[:1], donors[1:]):
                with disk.paused() if borrower_is_paused else nullcontext():
                    rig.lose(dead)
                    together(Host.raw_reclaim, holders)
                    rig.saw("F9", "what its holders keep", held_for(disk, holders), ">", disk.size - 1)
                together(lambda host: host.start(empty_disk=True), dead)
                rig.settle()
                disk.do("sweep")
            rig.finish()


def unparking(rig):
    """Both holders reclaim or restart, and lend again, with no room anywhere for another stripe."""
    rig.trying("F22")
    _, donors = rig.cluster([0, 1, 2], lend=32 * M, slab=2 * M, disk_limit=0, reserve_percent=0)
    disk = Device(rig, 32 * M).do("fill")
    for strike in Host.reclaim, Host.restart, lambda h: h.reclaim() or h.lend() or h.reclaim():
        for host in donors:
            disk.wait().begin("sweep")
            strike(host)
            rig.settle()
            rig.saw("F22", "what stays parked", host.status()["parked_bytes"], "==", 0)
    for figure in "pages_moved", "pages_repaired":
        rig.saw("F22", f"{figure} over the network for it", disk.figures()[figure], "==", 0)
    if rig.whole():
        donors[0].restart(empty_disk=True)  # What came back to the other must be good.


def forgetting(rig):
    """One host dies for good, and another's borrower is only paused. `forget` is tried on both."""
    rig.trying("M11")
    rig.trying("F23")
    rig.cluster([0, 0, 1, 2], lease_seconds=5, special={0: {"lend": 0}, 1: {"lend": 0}})
    home, gone, near, far = rig.hosts
    sleeper, dead = (Device(rig, 8 * M, host=host).do("fill") for host in (home, gone))
    forget = lambda *words: home.command("forget", *words)
    rig.saw("M11", "the status of forgetting a living host", forget(gone.name).returncode, "!=", 0)
    dead.finish()
    rig.lose([gone], power=True)
    dead.process.kill()
    with sleeper.paused():
        sleep(8)
        for words in [home.name], ["--dead-only", home.name]:
            forget(*words)
        rig.saw("F23", "what is kept of a silent host", held_for(dead, [near, far]), ">", 16 * M - 1)
        with far.paused():
            answer = near.command("forget", gone.name)
        named = far.ip in answer.stdout + answer.stderr
        rig.saw("M11", "`forget` names a donor that is silent", named, "==", True)
        rig.saw("M11", "what a donor that answered still holds", held_for(dead, [near]), "==", 0)
        far.command("forget", gone.name)
        rig.saw("M11", "what is held after a second `forget`", held_for(dead, [near, far]), "==", 0)
    rig.settle()


ALL = [late_reclaims, last_copies, unparking, forgetting]
