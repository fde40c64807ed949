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
    """Starts at once. As a context manager, it is killed on exit.

    `process` is the Popen of `spillway run`, with text pipes for stdin and stdout.
    """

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
            self.process = start_pausable(
                [str(word) for word in words], text=True, stdin=subprocess.PIPE,
                stdout=subprocess.PIPE, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.process, self._folder:
            self.process.kill()

    @property
    def running(self):
        return self.process.poll() is None

    def log(self):
        """What `run` and the command have written to stderr so far."""
        return self._log.read_text(errors="replace")

    @property
    def cgroup(self):
        return Cgroup(Cgroup.own().path / f"spillway-{unique_name(self.process.pid)}")

    def members(self):
        """The processes in its cgroup."""
        with contextlib.suppress(OSError):
            return self.cgroup.pids()
        return []

    def describe(self):
        """What each of its threads and those of `run` is doing, for when it seems to hang."""
        pids = ",".join(map(str, [self.process.pid, *self.members()]))
        return subprocess.run(["ps", "-L", "-o", "pid,tid,stat,time,wchan:32,comm", "-p", pids],
                              capture_output=True, text=True).stdout

    def report(self):
        """Empty until `run` has ended in good order."""
        return json.loads(self._report.exists() and self._report.read_text() or "{}")

    def status(self):
        """Its entry among the containers of its host's status; empty while it is not listed."""
        entries = self.host.status()["containers"]
        return next((entry for entry in entries if Path(entry["cgroup"]).name == self.cgroup.path.name), {})

    def wait_until_borrowed(self, size, seconds=60):
        """False if the command ended before its host had that many bytes on donors."""
        wait_until(lambda: not self.running or self.host.borrowed() >= size,
                   f"{size} bytes are on donors", seconds)
        return self.running

    def finish(self, seconds=120):
        """Closes stdin and waits for the end. Raises subprocess.TimeoutExpired if it is late."""
        try:
            output, _ = self.process.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            print(self.describe())
            assert "wrong data" not in self.log(), "where a hang is expected, it must not hide that"
            raise
        return Outcome(self.process.returncode, output, self.log(), self.report())
