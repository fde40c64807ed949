"""Hosts, clients and faults. Everything that is done or seen goes into the record; nothing is judged here.

It runs in a network namespace of its own, and in cgroups that are emptied afterwards.
"""
import contextlib
import fcntl
import itertools
import json
import os
import random
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import DEVNULL, PIPE
from time import monotonic as now

from .judge import combined

M = 1 << 20
EVERYTHING = 1 << 40
PATIENCE = 90  # Seconds before a client counts as hung.
SPILLWAY = os.path.abspath(os.environ.get("SPILLWAY", "build/spillway"))
AREAS = [f"swap-{number}" for number in range(4)]  # The volumes that all programs share.
FIREWALL = """table ip faults {
  set inbound { type ipv4_addr; }; set outbound { type ipv4_addr; }; set resetting { type ipv4_addr; }
  set unreachable { type ipv4_addr; }; set garbling { type ipv4_addr; }
  set garbling_replies { type ipv4_addr; }
  chain input { type filter hook input priority 0
    ip daddr @inbound drop; ip saddr @outbound drop; ip daddr @resetting meta l4proto tcp reject with tcp reset
    ip daddr @unreachable meta l4proto tcp reject with icmp type host-unreachable
    ip saddr @garbling_replies meta l4proto tcp meta length > 3000 @th,1920,8 set 0x55
    ip daddr @garbling meta l4proto tcp meta length > 8000 numgen random mod 8 0 @th,1920,8 set 0x55
  }
}"""
PROMISE_OF_MODE = {
    "hold": "G1",
    "heap": "G1",
    "churn": "G2",
    "holes": "G2",
    "uring": "G3",
    "shared": "G4",
}


def shell(*command, **options):
    return subprocess.run(
        [str(word) for word in command], check=True, capture_output=True, text=True, **options
    )


def build_program(name, folder):
    source = Path(__file__).with_name("programs") / f"{name}.c"
    kind = ["-shared", "-fPIC"] if name == "fast_clock" else ["-pthread"]
    shell("cc", "-O2", "-w", "-D_GNU_SOURCE", *kind, source, "-o", f"{folder}/{name}")


def together(function, things):
    things = list(things)
    with ThreadPoolExecutor(max(len(things), 1)) as pool:
        return list(pool.map(function, things))


def until(condition, seconds):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        time.sleep(0.02)
    return result


def own_cgroup(controller):
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, names, path = line.split(":", 2)
        if controller in names.split(","):
            return Path(f"/sys/fs/cgroup/{controller}{path}")
    return None


def within(cgroup):
    """What to put before a command, to run it in that cgroup."""
    return ["sh", "-c", f'echo $$ >{cgroup}/cgroup.procs && exec "$@"', "-"] if cgroup else []


def has_programs(protections=("2",)):
    """Marks a scenario that needs the machine's swap. That gets one of these protections."""

    def mark(scenario):
        scenario.swap_protections = protections
        return scenario

    return mark


class Rig:
    has_swap = False
    common_settings = {"engine": "swap", "modelled": True, "swap_areas": len(AREAS)}
    rows_of_calls = slice(None)

    def __init__(self, record, scratch, tools, seed, seconds):
        self.record, self.scratch, self.tools, self.seed, self.seconds = (
            record,
            scratch,
            tools,
            seed,
            seconds,
        )
        self.random, self.numbers = random.Random(seed), itertools.count(1)
        self.hosts, self.borrowers, self.host_numbers = [], [], itertools.count()
        self.first_names = {}  # A revived volume is recorded under the name that it began with.
        self.file = os.open(record / "events", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        shell("mount", "-t", "tmpfs", "scratch", scratch)
        shell("ip", "link", "set", "lo", "up")
        shell("nft", "-f", "-", input=FIREWALL)

    def log(self, event, t=None, **fields):
        os.write(
            self.file,
            (json.dumps({"e": event, "t": t or now(), "done": now(), **fields}) + "\n").encode(),
        )

    def saw(self, promise, what, got, relation, want):
        """Records one observation, beside what the documents say of it."""
        self.log("saw", promise=promise, what=what, got=got, relation=relation, want=want)

    def trying(self, promise):
        """From now on, a page that is lost or wrong within the model breaks this promise too."""
        self.log("trying", promise=promise)

    def spawn(self, name, *command, **options):
        with open(self.record / f"{name}.log", "a") as log:
            options = {
                "stdin": DEVNULL,
                "stderr": log,
                "cwd": self.scratch,
                "start_new_session": True,
                **options,
            }
            return subprocess.Popen([str(word) for word in command], **options)

    def cluster(self, racks, hints=True, ext4=(), special=None, **settings):
        """Host i is in rack racks[i]. Borrowers live on host 0 unless told otherwise."""
        self.hosts = [
            Host(self, next(self.host_numbers), f"rack{rack}", i in ext4)
            for i, rack in enumerate(racks)
        ]
        peers = ", ".join(
            f'{{address = "{h.ip}:7460"' + (f', rack = "{h.rack}"}}' if hints else "}")
            for h in self.hosts
        )
        settings = {"lend": 1024 * M, "slab": self.random.choice([2, 4, 8]) * M, **settings}
        settings |= self.common_settings
        for i, host in enumerate(self.hosts):
            host.configure(peers, {**settings, **(special or {}).get(i, {})})
        together(Host.start, self.hosts)
        self.log("calm")
        return self.hosts[0], self.hosts[1:]

    def holders(self, borrower):
        """The donors that lend to it, most first."""
        lent = {
            h: sum(t["lent_bytes"] for t in h.status()["tenants"] if t["name"] in borrower.volumes)
            for h in self.hosts
            if h.alive()
        }
        return sorted((h for h in lent if lent[h]), key=lent.get, reverse=True)

    def whole(self, seconds=35):
        home = self.hosts[0]
        wanted = lambda: {
            name for b in self.borrowers if b.host is home and b.alive() for name in b.volumes
        }
        return until(
            lambda: wanted()
            <= {b["name"] for b in home.status()["borrowers"] if not b["degraded_bytes"]}
            or time.sleep(0.05),
            seconds,
        )

    def settle(self):
        """Brings every host back, and waits for whole protection."""
        together(lambda h: h.lend() if h.alive() else h.start(), self.hosts)
        self.log("calm")
        self.whole()

    def lose(self, hosts, power=False):
        """Kills agents. Without power, their hosts do not even refuse connections."""
        began = now()
        self.log("fault", kind="loss")
        for host in hosts if power else ():
            host.firewall("add", "inbound", "outbound")
            host.dark = True
        for host in hosts:
            host.process.kill()
        for host in hosts:
            host.process.wait()
            host.process = None
        self.log("loss", began, hosts=[h.name for h in hosts])

    def finish(self):
        """Has every client check all that it holds, and takes the cluster down."""
        together(lambda b: b.finish(), [b for b in self.borrowers if not b.ended])
        for host in self.hosts:
            if host.process:
                self.log("agent", host=host.name, status=host.process.poll())
                host.status()
        for node in self.borrowers + ([] if self.has_swap else self.hosts):  # Swap needs them yet.
            if node.alive():
                node.process.kill()
        self.hosts, self.borrowers = [], []


@contextlib.contextmanager
def during(rig, kind, who, begin, end):
    rig.log("fault", kind=kind, who=who)
    begin()
    try:
        yield
    finally:
        end()
        rig.log("over", kind=kind, who=who)


class Node:
    def alive(self):
        return self.process is not None and self.process.poll() is None

    def paused(self):
        def stop():
            self.process.send_signal(signal.SIGSTOP)
            stat = Path(f"/proc/{self.process.pid}/stat")
            until(lambda: not self.alive() or stat.read_text().rsplit(")")[-1].split()[0] == "T", 1)

        return during(
            self.rig, "pause", self.name, stop, lambda: self.process.send_signal(signal.SIGCONT)
        )


class Host(Node):
    def __init__(self, rig, number, rack, ext4):
        self.rig, self.name, self.rack, self.ip = (
            rig,
            f"host{number}",
            rack,
            f"127.1.{number // 200}.{number % 200 + 1}",
        )
        self.folder = rig.scratch / self.name
        self.disk, self.socket = self.folder / "disk", self.folder / "agent.sock"
        self.process, self.dark, self.ext4, self.busy = None, False, ext4, threading.Lock()
        self.under = []  # What to put before the agent's command.
        self.disk.mkdir(parents=True)
        self.blkio = own_cgroup("blkio") / self.name
        self.blkio.mkdir()
        if ext4:
            shell("mkfs.ext4", "-q", "-J", "size=16", self.folder / "image", "4G")
            shell("mount", "-o", "loop,discard,noinit_itable", self.folder / "image", self.disk)
        else:
            shell("mount", "-t", "tmpfs", "-o", "size=8G", "disk", self.disk)

    @property
    def domain(self):
        """The largest part of the cluster that may fail with it."""
        return self.settings.get("zone", self.rack)

    def configure(self, peers, settings):
        self.peers, self.settings = peers, settings
        self.offer, self.watched = settings["lend"], settings.get("watch_cgroup")
        settings = {
            "host": self.name,
            "rack": self.rack,
            "listen": f"{self.ip}:7460",
            "socket": "agent.sock",
            "secret_file": "secret",
            "disk_directory": "disk/kept",
            "delay_us": 10,
            "pressure_percent": 0,
            **settings,
        }
        lines = [f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in settings.items()]
        (self.folder / "agent.toml").write_text("".join(lines) + f"peers = [{peers}]\n")
        self.secrets("old")
        self.rig.log("host", host=self.name, rack=self.rack, settings=settings)

    def reconfigure(self, peers=None, **changes):
        self.configure(self.peers if peers is None else peers, {**self.settings, **changes})

    def secrets(self, *names):
        (self.folder / "secret").write_text("".join(f"{name * 8}\n" for name in names))
        (self.folder / "secret").chmod(0o600)

    def start(self, empty_disk=False, **options):
        if empty_disk:
            shell("rm", "-r", self.disk / "kept")
        (self.disk / "kept").mkdir(exist_ok=True)
        if self.process:
            self.rig.log("agent", host=self.name, status=self.process.poll())
        self.process = self.rig.spawn(
            self.name,
            *within(self.watched),
            *self.under,
            SPILLWAY,
            "agent",
            "--config",
            self.folder / "agent.toml",
            **options,
        )
        self.adopt(self.process)
        self.rig.log("offer", host=self.name, bytes=self.offer)
        if self.dark:
            self.firewall("delete", "inbound", "outbound")
            self.dark = False
        return until(lambda: self.status(may_fail=True), 10)

    def restart(self, empty_disk=False, **options):
        self.rig.lose([self])
        return self.start(empty_disk, **options)

    def adopt(self, process):
        (self.blkio / "cgroup.procs").write_text(str(process.pid))

    def words(self, *words):
        return [SPILLWAY, *map(str, words), "--agent", self.socket]

    def command(self, *words):
        return subprocess.run(self.words(*words), capture_output=True, text=True, timeout=PATIENCE)

    def status(self, may_fail=False):
        began, answer = now(), self.command("status", "--json")
        if answer.returncode:
            if not may_fail:
                self.rig.saw(
                    "F14", f"the failure of `status` on {self.name}", answer.stderr, "==", ""
                )
                raise RuntimeError(answer.stderr)
            return None
        figures = json.loads(
            answer.stdout, object_hook=lambda d: {k: v for k, v in d.items() if k != "fault_waits"}
        )
        for volume in figures["borrowers"] + figures["tenants"]:
            volume["name"] = self.rig.first_names.get(volume["name"], volume["name"])
        self.rig.log("status", began, **figures)
        return figures

    def lend(self, size=None):
        size = self.offer if size is None else size
        self.rig.log("offer", host=self.name, bytes=size)
        self.command("lend", size)

    def reclaim(self, size=EVERYTHING):
        before = self.status()
        began = now()
        self.rig.log("fault", kind="reclaim", who=self.name)
        answer, seconds = self.command("reclaim", size), now() - began
        resident = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1]) * 4096
        kept = "lent_bytes local_lent_bytes offer_bytes volumes leases_granted slab_bytes".split()
        brief = lambda s: {k: s[k] for k in (*kept, "parked_bytes")}
        self.rig.log(
            "reclaim",
            began,
            host=self.name,
            all=size == EVERYTHING,
            asked=size,
            seconds=seconds,
            resident=resident,
            status=answer.returncode,
            said=answer.stdout + answer.stderr,
            before=brief(before),
            after=brief(self.status()),
            load=os.getloadavg()[0],
        )
        return answer.returncode

    def raw_reclaim(self):
        """For an agent that may not give its status. Returns the seconds, or None if it failed."""
        began = now()
        self.rig.log("fault", kind="reclaim", who=self.name)
        command = self.rig.spawn("reclaims", *self.words("reclaim", EVERYTHING), stdout=DEVNULL)
        until(lambda: command.poll() is not None, 10)
        seconds, status = round(now() - began, 2), command.poll()
        command.kill()
        self.rig.log("raw reclaim", began, host=self.name, seconds=seconds)
        return seconds if status == 0 else None

    def drain(self, seconds):
        self.rig.log("fault", kind="drain", who=self.name)
        status, after = self.command("drain", "--timeout", seconds).returncode, self.status()
        self.rig.log(
            "drain",
            host=self.name,
            status=status,
            holds=after["lent_bytes"] + after["parked_bytes"],
        )
        return status == 0

    def firewall(self, verb, *sets):
        shell("nft", "; ".join(f"{verb} element ip faults {name} {{ {self.ip} }}" for name in sets))

    def cut(self, *sets):
        return during(
            self.rig,
            "+".join(sets),
            self.name,
            lambda: self.firewall("add", *sets),
            lambda: self.firewall("delete", *sets),
        )

    def disk_full(self):
        def shrink():
            room = os.statvfs(self.disk)
            used = (room.f_blocks - room.f_bfree) * room.f_frsize
            subprocess.run(
                ["mount", "-o", f"remount,size={used + 4096}", self.disk], stderr=DEVNULL
            )

        return during(
            self.rig,
            "full disk",
            self.name,
            shrink,
            lambda: shell("mount", "-o", "remount,size=8G", self.disk),
        )

    def throttle(self, rate):
        device = self.disk.stat().st_dev
        (self.blkio / "blkio.throttle.write_bps_device").write_text(
            f"{os.major(device)}:{os.minor(device)} {rate}"
        )

    def disk_slow(self, rate):
        return during(
            self.rig, "slow disk", self.name, lambda: self.throttle(rate), lambda: self.throttle(0)
        )

    def disk_hung(self):
        return during(
            self.rig,
            "slow disk",
            self.name,
            lambda: shell("fsfreeze", "--freeze", self.disk),
            lambda: shell("fsfreeze", "--unfreeze", self.disk),
        )

    def damage(self, earlier):
        """Spoils sealed pages in this agent's memory, which are told from the rest by looking random."""
        self.rig.log("loss", hosts=[self.name])
        draw, proc = self.rig.random, Path(f"/proc/{self.process.pid}")
        with self.paused(), open(proc / "mem", "r+b", buffering=0) as memory:
            maps = [line.split() for line in (proc / "maps").read_text().splitlines()]
            spans = [
                [int(end, 16) for end in m[0].split("-")]
                for m in maps
                if m[1] == "rw-p" and len(m) == 5
            ]
            pages = {
                at: os.pread(memory.fileno(), 4096, at)
                for low, high in spans
                if high - low >= 2 * M
                for at in range(low, high, 7 * 4096)
            }
            pages = {at: page for at, page in pages.items() if len(set(page)) > 250}
            contents = list(pages.values())
            for at, page in pages.items():
                altered = page[:-1] + bytes([page[-1] ^ 1])
                os.pwrite(
                    memory.fileno(),
                    draw.choice([draw.choice(contents), earlier.setdefault(at, page), altered]),
                    at,
                )

    def break_disk(self):
        self.rig.log("fault", kind="broken disk", who=self.name)
        self.rig.log("loss", hosts=[self.name])
        folder = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without a flush.
        os.close(folder)


class Borrower(Node):
    @property
    def volumes(self):
        return [self.name]

    def enrol(self, **fields):
        self.ended = False
        self.host.adopt(self.process)
        self.rig.borrowers.append(self)
        self.rig.log(
            "borrower",
            name=self.name,
            volumes=self.volumes,
            host=self.host.name,
            racks=len({h.domain for h in self.rig.hosts if h is not self.host}),
            **fields,
        )

    def figures(self):
        own = combined(self.host.status(), self.name, self.volumes)
        return own if "name" in own else {}

    def die(self, how, pid=None, number=signal.SIGKILL):
        self.ended = True
        self.rig.log("death", name=self.name, how=how)
        os.kill(pid or self.process.pid, number)


class Device(Borrower):
    def __init__(self, rig, size, protection="2", host=None, under=(), **options):
        self.rig, self.size, self.host, self.number = (
            rig,
            size,
            host or rig.hosts[0],
            next(rig.numbers),
        )
        self.socket, self.client = rig.scratch / f"{self.number}.sock", None
        self.protection = protection
        self.process = rig.spawn("devices", *under, *self.words(), **options)
        self.name = f"device-{self.process.pid}"
        self.enrol(protection=protection, size=size)
        until(self.socket.exists, 20)

    def words(self):
        return self.host.words(
            "device", "--size", self.size, "--nbd", self.socket, "--protection", self.protection
        )

    def begin(self, phase):
        run = self.rig.seed % 10000 * 10000 + next(self.rig.numbers)
        self.phase = phase
        self.client = self.rig.spawn(
            "clients",
            self.rig.tools / "nbd_load",
            self.socket,
            self.rig.record / f"{self.name}.nbd",
            self.number,
            self.size,
            run,
            phase,
        )
        return self

    def wait(self):
        if self.client:
            if self.phase == "mix":
                self.client.terminate()
            until(lambda: self.client.poll() is not None, PATIENCE)
            self.client.kill()
        return self

    def do(self, phase):
        return self.wait().begin(phase).wait()

    def finish(self):
        if self.client:
            self.rig.log("last sweep", name=self.name)
            self.do("sweep")
        self.ended = True
        self.rig.log("end", name=self.name, status=self.process.poll())


class Program(Borrower):
    """paged.c, or any command, under `spillway run`."""

    def __init__(
        self,
        rig,
        mode,
        size=96,
        memory=48,
        workers=4,
        pause=2000,
        options=(),
        command=None,
        promise=None,
        wait=True,
    ):
        assert rig.has_swap, "a scenario with programs must be marked @has_programs"
        self.rig, self.host, self.name = rig, rig.hosts[0], f"{mode}-{next(rig.numbers)}"
        self.output, self.stops = rig.record / f"{self.name}.out", command is None
        protection = rig.common_settings["protection"]
        command = command or [
            rig.tools / "paged",
            mode,
            size,
            workers,
            rig.random.randrange(1 << 30),
            pause,
        ]
        self.launch(
            memory * M,
            [
                "--name",
                self.name,
                "--protection",
                protection,
                "--agent",
                self.host.socket,
                *options,
            ],
            command,
        )
        self.enrol(
            protection=protection,
            promise=promise or PROMISE_OF_MODE[mode],
            limit=memory * M,
            command=list(map(str, command)),
        )
        if self.stops and wait:
            until(
                lambda: self.output.read_text().count("\n") >= workers or not self.alive(), PATIENCE
            )

    @property
    def volumes(self):
        return AREAS

    def launch(self, memory, options, command):
        with open(self.output, "a") as output:
            self.job = self.process = self.rig.spawn(
                self.name,
                SPILLWAY,
                "run",
                "--memory",
                memory,
                "--report",
                self.rig.record / f"{self.name}.report",
                *options,
                "--",
                *command,
                stdout=output,
            )

    def cgroup(self):
        return next(
            (
                path
                for path in own_cgroup("memory").glob("spillway-*")
                if path.name.split("-")[1] == str(self.process.pid)
            ),
            None,
        )

    def pids(self):
        with contextlib.suppress(OSError, TypeError):
            return [int(pid) for pid in (self.cgroup() / "cgroup.procs").read_text().split()]
        return []

    def finish(self):
        peak = None
        with contextlib.suppress(OSError, TypeError):
            peak = int((self.cgroup() / "memory.max_usage_in_bytes").read_text())
        if self.stops:
            self.job.terminate()
        until(lambda: self.job.poll() is not None, PATIENCE)
        self.ended = True
        self.rig.log("end", name=self.name, status=self.job.poll(), peak=peak)
        self.job.kill()


class Attached(Program):
    """The same, in a cgroup that `spillway attach` is given."""

    def launch(self, memory, options, command):
        self.cgroup().mkdir()
        self.limit(memory)
        with open(self.output, "a") as output:
            self.job = self.rig.spawn(
                self.name,
                "sh",
                "-c",
                'read go; exec "$@"',
                "-",
                *command,
                stdin=PIPE,
                stdout=output,
            )
        (self.cgroup() / "cgroup.procs").write_text(str(self.job.pid))
        self.attach(options)

    def attach(self, options):
        self.process = self.rig.spawn(
            self.name,
            SPILLWAY,
            "attach",
            "--cgroup",
            self.cgroup(),
            "--announce",
            *options,
            stdout=PIPE,
        )
        self.process.stdout.readline()
        self.job.stdin.close()

    def alive(self):
        return self.job.poll() is None and super().alive()

    def cgroup(self):
        return own_cgroup("memory") / self.name

    def limit(self, size):
        self.rig.log("limit", name=self.name, bytes=size)
        (self.cgroup() / "memory.limit_in_bytes").write_text(str(size))
