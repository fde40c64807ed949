"""A command under `spillway run`."""

import contextlib
import json
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from .cgroup import Cgroup
from .process import start_pausable, unique_name
from .program import wait_until


@dataclass
class Outcome:
    status: int
    output: str
    log: str
    report: dict


class Container:
    """Starts at once, with pipes for stdin and stdout. As a context manager, it is killed on exit."""

    def __init__(self, host, limit, command, protection=None, wrapper=(), options=()):
        self.host = host
        self._folder = tempfile.TemporaryDirectory(prefix="spillway-run-")
        self._report = Path(self._folder.name, "report.json")
        self._log = Path(self._folder.name, "stderr")
        options = ["--agent", host.socket, "--memory", limit, "--report", self._report, *options]
        if protection:
            options += ["--protection", protection]
        words = (*wrapper, host.program, "run", *options, "--", *command)
        with self._log.open("w") as log:
            self.pager = start_pausable(
                [str(word) for word in words], text=True, stdin=subprocess.PIPE,
                stdout=subprocess.PIPE, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.pager, self._folder:
            self.pager.kill()

    @property
    def running(self):
        return self.pager.poll() is None

    def log(self):
        """What the pager and the command have written to stderr so far."""
        return self._log.read_text(errors="replace")

    def members(self):
        """The processes in its cgroup."""
        with contextlib.suppress(OSError):
            name = f"spillway-{unique_name(self.pager.pid)}"
            return Cgroup(Cgroup.own().path / name).pids()
        return []

    def describe(self):
        """What each of its threads and the pager's is doing, for when it seems to hang."""
        pids = ",".join(map(str, [self.pager.pid, *self.members()]))
        return subprocess.run(["ps", "-L", "-o", "pid,tid,stat,time,wchan:32,comm", "-p", pids],
                              capture_output=True, text=True).stdout

    def report(self):
        """Empty until the pager has ended in good order."""
        return json.loads(self._report.exists() and self._report.read_text() or "{}")

    def borrowed(self, kind="remote_bytes"):
        """This container's figure in its host's status; zero while it is not listed."""
        borrowers = self.host.status()["borrowers"]
        return sum(borrower[kind] for borrower in borrowers if borrower["pid"] == self.pager.pid)

    def wait_until_borrowed(self, size, seconds=60):
        """False if the command ended before it had that many bytes on donors."""
        wait_until(lambda: not self.running or self.borrowed() >= size,
                   f"{size} bytes are on donors", seconds)
        return self.running

    def finish(self, seconds=120):
        """Closes stdin and waits for the end. Raises subprocess.TimeoutExpired if it is late."""
        try:
            output, _ = self.pager.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            print(self.describe())
            assert "wrong data" not in self.log(), "where a hang is expected, it must not hide that"
            raise
        return Outcome(self.pager.returncode, output, self.log(), self.report())
