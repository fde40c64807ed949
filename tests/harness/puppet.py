"""The self-checking programs of tests/programs."""

import subprocess

from .cgroup import Cgroup
from .process import fate
from .program import ROOT

PROGRAMS = ROOT / "build" / "programs"  # Never sanitized: they are what is paged, not what is tested.
PUPPET = PROGRAMS / "puppet"
WITHOUT_SYS_RESOURCE = ("setpriv", "--bounding-set=-sys_resource")


def hazard_names(program="hazards"):
    return subprocess.check_output([PROGRAMS / program], text=True).split()


class Puppet:
    """Talks to puppet.cc through the text pipes of a Popen that runs it, directly or not."""

    def __init__(self, pipes, cgroup=None):
        """Give the cgroup of a puppet that has its own PID namespace."""
        self._pipes = pipes
        self.pid = int(self.ask("pid"))
        self.cgroup = cgroup or Cgroup.of(self.pid)

    def send(self, *commands):
        print(*commands, file=self._pipes.stdin, flush=True)

    def ask(self, command):
        """The answer; empty if the puppet has ended."""
        self.send(command)
        return self._pipes.stdout.readline().strip()

    def do(self, *commands):
        for command in commands:
            answer = self.ask(command)
            assert answer == "ok", (f"the puppet answered {command!r} with {answer!r}; the process "
                                    f"that runs it {fate(self._pipes)}; {self.cgroup.troubles()}")

    def bytes_out(self):
        return int(self.ask("out"))
