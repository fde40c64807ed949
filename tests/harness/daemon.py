"""A long-lived process that `spillway cluster up` has started, or that a test starts in its place."""

import os
import signal
import subprocess

from . import process
from .program import wait_until


class Daemon:
    """Known by its pid file at first. `pid` is None if it has never run."""

    def __init__(self, pid_file, log):
        self.log = log
        self._follow(int(pid_file.read_text()) if pid_file.exists() else None)
        self._child = None

    @property
    def serving(self):
        """Neither dead nor paused."""
        return self._state not in (None, "T")

    def kill(self):
        if self._state:
            os.kill(self.pid, signal.SIGKILL)
        wait_until(lambda: not self._state, f"{self} is dead", interval=0.002)
        self.reap()

    def pause(self):
        os.kill(self.pid, signal.SIGSTOP)
        wait_until(lambda: not self.serving, f"{self} is paused", interval=0.002)

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)

    def reap(self):
        """The exit status, if it was started here."""
        if self._child:
            return self._child.wait()

    def _start(self, command):
        with self.log.open("a") as log:
            self._child = process.start_pausable(command, stdin=subprocess.DEVNULL, stdout=log,
                                                 stderr=log)
        self._follow(self._child.pid)

    def _follow(self, pid):
        self.pid = pid
        self._birth = process.birth(pid)

    @property
    def _state(self):
        """A dead one's id may soon be a stranger's, which must not be taken for it, or killed."""
        return process.state(self.pid) if process.birth(self.pid) == self._birth else None
