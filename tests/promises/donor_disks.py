"""Donors that come back with old or spoilt disks, or die between two acknowledgements."""
import os
from subprocess import DEVNULL
from time import sleep

from .nbd_rules import TRIM, WRITE, Connection
from .rig import M, Device, Host, has_programs, shell, together, until
from .scenarios import PROTECTIONS, bouts, load, unrest


def snapshot(host):
    shell("rm", "-rf", host.folder / "earlier")
    with host.paused():
        shell(
            "cp", "-a", "--sparse=always", *host.disk.glob("kept/slabs-*"), host.folder / "earlier"
        )


def roll_back(host):
    (folder,) = host.disk.glob("kept/slabs-*")
    shell("rm", "-r", folder)
    shell("cp", "-a", "--sparse=always", host.folder / "earlier", folder)


def cut_short(host):
    for file in host.disk.glob("kept/slabs-*/*"):
        os.truncate(file, host.rig.random.randint(0, file.stat().st_size))


def lose_some_writes(host):
    for file in host.disk.glob("kept/slabs-*/*"):
        earlier = host.folder / "earlier" / file.name
        before = earlier.read_bytes() if earlier.exists() else b""
        with open(file, "r+b") as now:
            for at in range(0, file.stat().st_size, 4096):
                if host.rig.random.random() < 0.2:
                    os.pwrite(now.fileno(), before[at : at + 4096].ljust(4096, b"\0"), at)


@has_programs(PROTECTIONS)
def old_disks(rig):
    """A holder comes back with its disk rolled back, cut short or partly written, amid reclaims."""
    rig.cluster([0, 1, 1, 2, 2, 3, 3, 4], slab=2 * M)
    for _ in bouts(rig):
        load(rig, PROTECTIONS, ["heap"])
        victim = rig.holders(rig.random.choice(rig.borrowers))[0]
        snapshot(victim)
        sleep(1)
        if not rig.whole():
            return
        rig.lose([victim], power=rig.random.random() < 0.5)
        rig.random.choice([roll_back, cut_short, lose_some_writes])(victim)
        victim.start()
        unrest(rig, 1, ["pause", "cut", "reclaim"])
        rig.settle()


def dead_before_whole(rig):
    """One holder of a write acknowledges and loses power. The other is slow, and dies at 0 degraded."""
    _, (quick, slow) = rig.cluster([0, 1, 2], ext4=(2,), disk_limit=0)
    disk = Device(rig, M)
    client = Connection(disk)
    client.pipeline([(WRITE, 0, 4096, bytes(4096)), (TRIM, 0, 4096, b"")])  # It has a stripe now.
    saved = quick.status()["saved_bytes"]
    with slow.disk_hung():
        disk.begin("fill")
        until(lambda: quick.status()["saved_bytes"] > saved, 2)
        sleep(0.1)
        rig.lose([quick], power=True)
        degraded = disk.figures()["degraded_bytes"]
    sleep(0.5)
    if not degraded:
        slow.restart(empty_disk=True)
    quick.start(empty_disk=True)
    rig.settle()


def released_on_a_hung_disk(rig):
    """A volume leaves a donor whose disk hangs. That donor restarts on the mended disk, and drains."""
    _, (hung, _, spare) = rig.cluster([0, 1, 2, 3], ext4=(1,), slab=M)
    spare.lend(0)
    Device(rig, 32 * M).do("fill")
    spare.lend()
    with hung.disk_hung():
        hung.drain(8)
        sleep(2)
        hung.process.kill()
    hung.restart()
    rig.settle()
    rig.saw("F5", "a drain ends, with every borrower well", hung.drain(40), "==", True)


def disk_recovers(rig):
    """A donor at its `park_limit` has its disk stall for 7 s. It must then lend again."""
    _, (donor, _) = rig.cluster([0, 1, 2], ext4=(1,), slab=2 * M, park_limit=16 * M, disk_limit=0)
    disk = Device(rig, 16 * M)
    Connection(disk).pipeline([(WRITE, 0, 16 * M, bytes(16 * M)), (TRIM, 0, M, b"")])
    with donor.disk_hung():
        Connection(disk).send(0, WRITE, 0, 4096, bytes(4096))
        sleep(7)
        rig.saw("F11", "disk_unfit after a stall", donor.status()["disk_unfit"], ">", 0)
    fit = until(lambda: not donor.status()["disk_unfit"], 10)
    rig.saw("F5", "a mended disk is fit again", fit, "==", True)


def parked_over_quota(rig):
    """With two donors and no local disk, one parks more than `host_park_limit`."""
    _, (donor, _) = rig.cluster([0, 1, 2], slab=2 * M, host_park_limit=4 * M, disk_limit=0)
    disk = Device(rig, 16 * M).do("fill")
    for strike in Host.reclaim, Host.restart:
        strike(donor)
        sleep(2)
        rig.settle()
    disk.do("fill")


def drain_of_the_degraded(rig):
    """Pages that already lack a copy must not give up another to a drain."""
    _, donors = rig.cluster([0, 1, 2], slab=2 * M)
    together(lambda h: h.lend(0), donors[1:])
    Device(rig, 8 * M, "3").do("fill")
    rig.spawn("drain", *donors[0].words("drain"), stdout=DEVNULL)
    sleep(5)
    rig.saw("M2", "what the only donor still lends", donors[0].status()["lent_bytes"], ">", 0)
    rig.settle()


ALL = [
    old_disks,
    dead_before_whole,
    released_on_a_hung_disk,
    disk_recovers,
    parked_over_quota,
    drain_of_the_degraded,
]
