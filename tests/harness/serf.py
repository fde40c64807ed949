"""The real Serf agents of a cluster that was started with `serf=True`."""

import ipaddress
import json
import os
import signal
import subprocess

from . import process
from .cluster import Host
from .program import wait_until


class Serf:
    """One host's Serf agent. As a context manager, it kills on exit what start() has started."""

    def __init__(self, host):
        self._config = host.directory / "serf.json"
        self._log = host.directory / "serf.log"
        pid_file = host.directory / "serf.pid"
        self.pid = int(pid_file.read_text()) if pid_file.exists() else None
        self._birth = process.birth(self.pid)
        self._child = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self._child:
            self.kill()

    @property
    def settings(self):
        return json.loads(self._config.read_text())

    def configure(self, **settings):
        """Changes serf.json, for the next start."""
        self._config.write_text(json.dumps(self.settings | settings))

    def command(self, name, *arguments, check=True):
        access = [f"-rpc-addr={self.settings['rpc_addr']}",
                  f"-rpc-auth={self.settings.get('rpc_auth', '')}"]
        return subprocess.run(["serf", name, *access, *arguments], capture_output=True, text=True,
                              check=check, timeout=30)

    def tags(self):
        """Of each member, by its name."""
        members = json.loads(self.command("members", "-format=json").stdout)["members"]
        return {member["name"]: member["tags"] for member in members}

    def start(self):
        with self._log.open("a") as log:
            self._child = subprocess.Popen(["serf", "agent", "-config-file", self._config],
                                           stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.pid = self._child.pid
        self._birth = process.birth(self.pid)
        wait_until(lambda: self.command("info", check=False).returncode == 0, "Serf answers")

    def kill(self):
        if process.birth(self.pid) == self._birth and process.state(self.pid):
            os.kill(self.pid, signal.SIGKILL)
        wait_until(lambda: not process.state(self.pid), "Serf is dead")
        if self._child:
            self._child.wait()


def add_host(cluster, rack):
    """Writes the files of one more host, which knows of no other but Serf's seed. Starts nothing."""
    name = f"host{len(cluster.hosts)}"
    host = Host(cluster.directory / name, rack)
    host.directory.mkdir()
    seed = Serf(cluster[0]).settings
    seed_ip = seed["bind"].partition(":")[0]
    ip = str(ipaddress.ip_address(seed_ip) + len(cluster.hosts))
    for file in ("agent.toml", "serf.json"):
        (host.directory / file).write_text(
            (cluster[0].directory / file).read_text().replace(f"{seed_ip}:", f"{ip}:"))
    host.configure(host=name)
    Serf(host).configure(node_name=name, tags={"rack": f"rack{rack}"}, retry_join=[seed["bind"]])
    cluster.hosts.append(host)
    return host
