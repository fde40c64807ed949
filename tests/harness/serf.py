"""The real Serf agents of a cluster that was started with `serf=True`."""

import ipaddress
import json
import subprocess

from .cluster import Host
from .daemon import Daemon
from .program import wait_until


class Serf(Daemon):
    """One host's Serf agent. As a context manager, it kills on exit what start() has started."""

    def __init__(self, host):
        super().__init__(host.directory / "serf.pid", host.directory / "serf.log")
        self._config = host.directory / "serf.json"

    def __repr__(self):
        return "Serf"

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
        self._start(["serf", "agent", "-config-file", self._config])
        wait_until(lambda: self.command("info", check=False).returncode == 0, "Serf answers")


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
