"""A running `spillway device`."""

import os
import socket
import tempfile
from pathlib import Path

from .process import start_pausable
from .program import MIB, SPILLWAY, wait_until, wait_until_steady


def accepts(path):
    """Whether something is listening on a Unix socket."""
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(str(path)) == 0


def fio_command(uri, size, *options):
    return ["fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", f"--size={size}",
            "--verify_state_save=0", *options]


class Device:
    """One volume on `host`, served over NBD for the length of a `with` block."""

    def __init__(self, host, size, protection=None, wrapper=(), agent=None, state=None):
        self.host = host
        self.size = size
        directory = Path(tempfile.mkdtemp(prefix="nbd", dir=host.directory))
        self.socket = directory / "sock"
        self.log = directory / "log"
        self.uri = f"nbd+unix:///?socket={self.socket}"
        self._command = [*wrapper, SPILLWAY, "device", "--agent", agent or host.socket,
                         "--size", str(size), "--nbd", self.socket,
                         *(["--protection", protection] if protection else []),
                         *(["--state", state] if state else [])]
        self.process = None

    def __repr__(self):
        return f"the device on {self.host}"

    def __enter__(self):
        with self.log.open("w") as log:
            self.process = start_pausable(self._command, stdout=log, stderr=log)
        wait_until(lambda: accepts(self.socket) or self.process.poll() is not None, "NBD is served")
        if self.process.poll() is not None:
            raise RuntimeError(f"the device did not start: {self.log.read_text()}")
        return self

    def __exit__(self, *_):
        self.process.terminate()
        try:
            self.process.wait(30)
        finally:
            self.kill()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def status(self):
        """This volume's entry in its host's status."""
        def fresh_entries():
            return [entry for entry in self.host.status()["borrowers"]
                    if entry["pid"] == self.process.pid and entry["responsive"]]

        [entry] = wait_until(fresh_entries, "the device answers its agent")
        return entry

    def wait_until_nothing_is_leased_ahead(self, needed):
        """Its data takes `needed` bytes of slabs, unless a slow donor has sent some of it to further ones.

        An empty stripe goes back within 2 s, so whatever stays for far longer holds pages.
        """
        wait_until_steady(lambda: self.status()["leased_bytes"], "nothing is leased ahead", 8, or_until=needed)

    def connect(self):
        import nbd  # Here, so that the demo needs no libnbd.

        client = nbd.NBD()
        client.connect_uri(self.uri)
        return client

    def write(self, data, offset=0):
        client = self.connect()
        for at in range(0, len(data), MIB):
            client.pwrite(data[at:at + MIB], offset + at)

    def fill(self):
        """Writes random bytes everywhere, and returns them."""
        data = os.urandom(self.size)
        self.write(data)
        return data

    def read(self):
        client = self.connect()
        return b"".join(client.pread(min(MIB, self.size - at), at)
                        for at in range(0, self.size, MIB))

    def fio(self, *options):
        return fio_command(self.uri, self.size, *options)
