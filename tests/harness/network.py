"""A loopback of one's own, on which packets can be made to vanish. Needs root."""

import contextlib
import ctypes
import os
import subprocess
from pathlib import Path

CLONE_NEWNET = 0x40000000


def ip(words):
    subprocess.run(["ip", *words.split()], check=True)


def _libc(name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def private_network():
    """Moves this thread, and so the processes that it starts, to a new network namespace."""
    with open("/proc/thread-self/ns/net") as home:
        _libc("unshare", CLONE_NEWNET)
        try:
            ip("link set lo up")
            ip("link add void arp off up type veth peer name void-end")
            ip("link set void-end up")
            Path("/proc/sys/net/ipv4/conf/void/route_localnet").write_text("1")
            yield
        finally:
            _libc("setns", home.fileno(), CLONE_NEWNET)


def _route(host):
    return f"table local {host.status()['listen'].split(':')[0]}/32 dev void"


def cut_off(host):
    """Inside private_network(), silently loses every packet that is sent to the host's donor."""
    ip(f"route add {_route(host)}")


def reconnect(host):
    ip(f"route del {_route(host)}")
