"""Timed kills of `spillway device --state`, whose volume and block layer are the swap server's."""
import contextlib
import random
import shutil
import signal
from time import monotonic as now, sleep

from .nbd_rules import READ, Connection
from .rig import M, Device, Host, together, until
from .scenarios import PROTECTIONS, THREE_IN_EACH_OF_FOUR_RACKS, bouts, unrest


class Revivable(Device):
    def __init__(self, rig, size, protection="2"):
        self.state = rig.scratch / f"state-{next(rig.numbers)}"
        self.random = random.Random(rig.random.random())
        super().__init__(rig, size, protection)
        rig.first_names[self.name] = self.name
        self.do("fill")

    def words(self):
        return [*super().words(), "--state", self.state]

    def kill(self):
        self.killed_at = now()
        self.process.kill()
        self.rig.saw("F14", "how a killed device ends", self.process.wait(), "==", -signal.SIGKILL)
        self.wait()
        with open(self.rig.record / f"{self.name}.nbd", "a") as record:
            print("x 0", self.killed_at, file=record)

    def revive(self):
        self.socket.unlink()
        began = now()
        self.process = self.rig.spawn("devices", *self.words())
        self.rig.first_names[f"device-{self.process.pid}"] = self.name
        self.rig.log("revival", name=self.name, pid=self.process.pid)
        until(lambda: self.greets() or not self.alive(), 20)
        self.rig.saw("R1", "the exit of a device that should revive", self.process.poll(), "==", None)
        self.rig.saw("R2", "seconds that a revival takes", round(now() - began, 2), "<=", 2)

    def greets(self):
        with contextlib.suppress(OSError):
            Connection(self).close()
            return True
        return False

    def work_a_moment(self):
        self.wait().begin(self.random.choice(["mix", "mix", "fill", "sweep"]))
        sleep(self.random.choice([0.01, 0.05, 0.2, 0.6]) * self.random.uniform(0.5, 1.5))

    def crash(self):
        self.work_a_moment()
        self.kill()
        self.revive()


def held_for(disk, donors):
    tenants = [t for host in donors for t in host.status()["tenants"] if t["name"] == disk.name]
    return sum(t["lent_bytes"] + t["parked_bytes"] for t in tenants)


def look_for_leaks(rig, devices):
    together(Device.wait, devices)
    for disk in devices:
        leaked = lambda: held_for(disk, rig.hosts[1:]) - disk.figures()["leased_bytes"]
        left = 0 if until(lambda: leaked() <= 0 or sleep(0.5), 30) else leaked()
        rig.saw("R3", "bytes on donors that a revived volume does not know of", left, "<=", 0)


def revivals(rig):
    """Volumes of each protection are killed 34 times each, in mid-request. No host fails."""
    rig.trying("R1")
    rig.cluster([0, 1, 1, 2, 2, 3, 3, 4, 4])
    devices = [Revivable(rig, 16 * M, protection) for protection in PROTECTIONS]

    def keep_killing(disk):
        for _ in range(34):
            disk.crash()
            with contextlib.closing(Connection(disk)) as client:
                client.pipeline([(READ, 0, M // 4, b"")])
            stall = round(now() - disk.killed_at, 2)
            rig.saw("R2", "seconds from a kill to the next answer", stall, "<=", 2)

    together(keep_killing, devices)
    rig.settle()
    look_for_leaks(rig, devices)


def revivals_amid_disturbances(rig):
    """They are killed and paused amid the disturbances of `disturb`."""
    rig.trying("R1")
    home, _ = rig.cluster([0, 1, 1, 2, 2, 3, 3, 4, 4], lease_seconds=rig.random.choice([5, 15]))
    devices = [Revivable(rig, 64 * M, protection) for protection in PROTECTIONS]
    kinds = ["pause", "cut", "cut", "reset", "disk", "own disk", "borrower", "agent"]
    kinds += ["reclaim", "reclaim", "drain", "stop"]

    def keep_killing(end):
        while now() < end:
            with home.busy:
                together(lambda disk: disk.crash() or disk.begin("mix"), devices)
            sleep(0.5)

    for _ in bouts(rig):
        acts = [lambda: unrest(rig, 15, kinds, strikers=4), lambda: keep_killing(now() + 15)]
        together(lambda act: act(), acts)
        rig.settle()
        together(lambda disk: disk.do("sweep"), devices)
    look_for_leaks(rig, devices)


def revivals_amid_losses(rig):
    """A donor or a rack is lost just before or after the kill, and more kills fall in the repair."""
    rig.trying("R1")
    _, donors = rig.cluster(THREE_IN_EACH_OF_FOUR_RACKS)
    devices, draw = [Revivable(rig, 64 * M, protection) for protection in PROTECTIONS], rig.random
    for _ in bouts(rig):
        if not rig.whole():
            return
        victims = rig.holders(draw.choice(devices))[:1]
        if draw.random() < 0.4:
            victims = [host for host in donors if host.rack == victims[0].rack]
        together(Revivable.work_a_moment, devices)
        power, empty = draw.random() < 0.4, draw.random() < 0.5
        acts = [lambda: rig.lose(victims, power), lambda: together(Revivable.kill, devices)]
        for act in draw.sample(acts, 2):
            act()
        together(Revivable.revive, devices)
        for _ in range(draw.randint(0, 3)):
            together(Revivable.crash, devices)
        together(lambda host: host.start(empty), victims)
        rig.settle()
        together(lambda disk: disk.do("sweep"), devices)
    look_for_leaks(rig, devices)


def revivals_alone(rig):
    """Half a volume is on local disk. It is revived with no agent, with no donor, and past its lease."""
    rig.trying("R1")
    home, donors = rig.cluster([0, 1, 2], lend=16 * M, slab=2 * M)
    disk = Revivable(rig, 32 * M)
    rig.saw("R1", "bytes on local disk", disk.figures()["disk_bytes"], ">", 0)
    for _ in range(10):
        disk.crash()
    with home.paused():
        disk.crash()
        disk.do("sweep")
    with donors[0].paused(), donors[1].cut("inbound", "outbound"):
        for _ in range(3):
            disk.crash()
    rig.lose([home])
    disk.crash()
    disk.do("sweep").kill()
    home.start()
    rig.saw("R3", "a dead volume shows as answering", disk.figures().get("responsive"), "==", False)
    sleep(35)
    together(Host.reclaim, donors)
    disk.revive()
    rig.settle()


def ended_revivables(rig):
    """One is closed. Two are killed, and their folders deleted or moved, one while no agent runs."""
    home, donors = rig.cluster([0, 1, 2], lend=32 * M, slab=2 * M)
    closed, deleted, moved = devices = [Revivable(rig, 8 * M, "3") for _ in range(3)]
    local_files = lambda: [path.name for path in home.disk.glob("kept/volumes/*")]
    rig.saw("R3", "files on local disk", len(local_files()), ">", 0)
    closed.die("a revivable device is closed", number=signal.SIGTERM)
    deleted.die("a state folder is deleted")
    deleted.process.wait()
    shutil.rmtree(deleted.state)
    rig.lose([home])
    moved.die("a state folder is moved while no agent runs")
    moved.state.rename(rig.scratch / "elsewhere")
    home.start()
    sleep(30)
    left = [sum(held_for(disk, donors) for disk in devices), local_files()]
    rig.saw("R3", "what is left after 30 s, on donors and local disk", left, "==", [0, []])


ALL = [revivals, revivals_amid_disturbances, revivals_amid_losses, revivals_alone, ended_revivables]
