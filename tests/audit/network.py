"""Cuts hosts off from one another, silently, with nftables. Needs a network namespace of its own.

All connections on loopback come from one address, so each host's processes run in a group of their
own, and a connection is marked with the group that opened it.
"""

import itertools
import subprocess

FIRST_GROUP = 61000


def _nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True, timeout=30)


def _table(name, hook, rules):
    lines = "\n".join([f"type filter hook {hook} priority 0", *rules])
    return f"table ip {name} {{\nchain rules {{\n{lines}\n}}\n}}\n"


class Network:
    def __init__(self, hosts):
        self._groups = dict(zip(hosts, itertools.count(FIRST_GROUP)))
        self._addresses = {host: host.status()["listen"].partition(":")[0] for host in hosts}
        self._names = (f"cut{number}" for number in itertools.count())
        _nft(_table("marks", "output", [f"ct state new meta skgid {group} ct mark set {group}"
                                        for group in self._groups.values()]))

    def wrapper(self, host):
        """Words to put before a command, so that its connections count as this host's."""
        return ["setpriv", f"--regid={self._groups[host]}", "--clear-groups"]

    def cut(self, hosts, sending=True, receiving=True):
        """Loses what `hosts` send to all others, or receive from them. Returns what heals that."""
        others = [host for host in self._groups if host not in hosts]
        rules = ((self._drop(hosts, others) if sending else []) +
                 (self._drop(others, hosts) if receiving else []))
        name = next(self._names)
        _nft(_table(name, "input", rules))  # A drop on output would tell the sender.
        return lambda: _nft(f"delete table ip {name}")

    def _drop(self, senders, receivers):
        def rule(callers, called, direction):
            marks = ", ".join(str(self._groups[host]) for host in callers)
            addresses = ", ".join(self._addresses[host] for host in called)
            return (f"ct mark {{ {marks} }} ct original ip daddr {{ {addresses} }} "
                    f"ct direction {direction} drop")

        return [rule(senders, receivers, "original"), rule(receivers, senders, "reply")]
