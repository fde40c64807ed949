"""A local cluster whose hosts can be questioned and harmed."""

import json
import re
import shutil
import tempfile
import urllib.request
from pathlib import Path

from .daemon import Daemon
from .program import SPILLWAY, spillway, wait_until


def to_toml(settings):
    return "\n".join(f"{key} = {json.dumps(value)}" for key, value in settings.items()
                     if value is not None)


def http_get(url):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(url, timeout=10) as reply:
        return reply.read().decode()


class Host(Daemon):
    """One modelled host: its agent's process and files."""

    def __init__(self, directory, rack, program=SPILLWAY):
        super().__init__(directory / "agent.pid", directory / "agent.log")
        self.name = directory.name
        self.rack = rack
        self.program = program
        self.directory = directory
        self.config = directory / "agent.toml"
        self.socket = directory / "agent.sock"
        self._hardware = []

    def __repr__(self):
        return self.name

    def command(self, name, *arguments, **options):
        return spillway(name, "--agent", self.socket, *arguments, program=self.program, **options)

    def status(self):
        return json.loads(self.command("status", "--json").stdout)

    def lent_bytes(self):
        return self.status()["lent_bytes"]

    def borrowed(self, figure="remote_bytes"):
        """The figure, summed over its volumes. The containers of a host share those of its swap."""
        return sum(borrower[figure] for borrower in self.status()["borrowers"])

    def metrics(self):
        """The text that Prometheus would scrape."""
        return http_get(f"http://{self.status()['metrics']}/metrics")

    def lend(self, size):
        self.command("lend", size)

    def reclaim(self, size="1024T"):
        self.command("reclaim", size)

    def configure(self, **settings):
        """Changes agent.toml, for the next restart. None removes a setting."""
        text = self.config.read_text()
        for key in settings:
            text = re.sub(rf"^{key} = (\[.*?\]|.*?)\n", "", text, flags=re.MULTILINE | re.DOTALL)
        self.config.write_text(text + to_toml(settings) + "\n")

    def show_cards(self, *addresses):
        """Restarts the agent, which from now on sees these network cards and no firmware id."""
        cards = self.directory / "cards"
        cards.mkdir()
        for i, address in enumerate(addresses):
            (cards / f"eth{i}" / "device").mkdir(parents=True)
            (cards / f"eth{i}" / "address").write_text(address + "\n")
        self._hardware = ["unshare", "--mount", "sh", "-c",
                          f"mount --bind {cards} /sys/class/net && "
                          "{ ! [ -d /sys/class/dmi ] || mount -t tmpfs none /sys/class/dmi; } && "
                          'exec "$@"', "sh"]
        self.restart()

    def ensure_hardware(self):
        """Without any, as in most containers, an agent cannot tell its host from a clone."""
        if not list(Path("/sys/class/net").glob("*/device")):
            self.show_cards("02:00:00:00:00:01")

    def slab_files(self):
        """Its slabs that are in memory, which outlast the agent."""
        return list(self.directory.glob("slab-memory/slabs/[0-9]*"))

    def lose_memory(self):
        """Kills the agent if it runs, and frees the slabs that it has left in memory, as a reboot does."""
        self.kill()
        shutil.rmtree(self.directory / "slab-memory" / "slabs", ignore_errors=True)

    def wipe(self):
        """The same, and removes the slabs that it has left on its disk."""
        self.lose_memory()
        for folder in self.directory.glob("disk*/slabs-*"):
            shutil.rmtree(folder)

    def restart(self, wrapper=(), keep_slabs=False):
        """Like `start`, after a reboot. By default that is the worst case, in which its disk has lost the slabs too."""
        if keep_slabs:
            self.lose_memory()
        else:
            self.wipe()
        self.start(wrapper)

    def start(self, wrapper=()):
        """Kills the agent if it runs, starts it again under `wrapper`, and waits until it serves."""
        self.kill()
        self._start([*self._hardware, *wrapper, self.program, "agent", "--config", self.config])
        wait_until(lambda: self.command("status", check=False).returncode == 0, f"{self} serves")


class Cluster:
    """`spillway cluster up` in a fresh directory, as a context manager. Index it for a Host.

    The agents are `program`, started under `wrapper`. Further keyword arguments become settings in
    every agent.toml.
    """

    def __init__(self, hosts=4, racks=None, lend="256M", slab=None, delay_us=None, serf=False,
                 program=SPILLWAY, wrapper=(), **settings):
        self.hosts = []
        self._program = program
        self._wrapper = wrapper
        self.directory = None
        self._count = hosts
        self._racks = racks or hosts
        options = {"--hosts": hosts, "--racks": self._racks, "--lend": lend, "--slab": slab,
                   "--delay-us": delay_us, "--set": to_toml(settings) or None}
        self._options = [word for pair in options.items() if pair[1] is not None for word in pair]
        self._options += ["--serf"] if serf else []

    def up(self):
        # /var/tmp is a real disk, and the path is short enough for a Unix socket.
        self.directory = Path(tempfile.mkdtemp(prefix="spillway-", dir="/var/tmp"))
        try:
            spillway("cluster", "up", "--dir", self.directory, *self._options,
                     program=self._program, wrapper=self._wrapper)
        except BaseException:
            self.down()
            raise
        return self.adopt(self.directory)

    def adopt(self, directory):
        """In place of `up`, for a cluster of this shape that is up already."""
        self.directory = directory
        self.hosts = [Host(self.directory / f"host{i}", i % self._racks, self._program)
                      for i in range(self._count)]
        return self

    def down(self):
        spillway("cluster", "down", "--dir", self.directory, check=bool(self.hosts),
                 program=self._program)
        for host in self.hosts:
            host.reap()
        shutil.rmtree(self.directory)

    def __enter__(self):
        return self.up()

    def __exit__(self, *_):
        self.down()

    def __getitem__(self, index):
        return self.hosts[index]

    def serving(self):
        return [host for host in self.hosts if host.serving]

    def lent_bytes(self):
        return sum(host.lent_bytes() for host in self.serving())

    def fullest_donor(self):
        return max(self.serving(), key=Host.lent_bytes)

    def logs(self):
        return "".join(f"--- {host}\n{host.log.read_text()}" for host in self.hosts)
