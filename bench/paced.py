"""A container whose program faults at a steady pace, from when it is told to."""

import json

from harness import MIB
from harness.container import Container
from harness.puppet import PROGRAMS


class Paced(Container):
    """Holds twice its limit, and computes for `computing_us` before each random fault."""

    def __init__(self, host, limit_mib, computing_us):
        command = [PROGRAMS / "fault_timer", 2 * limit_mib, "paced", computing_us]
        super().__init__(host, limit_mib * MIB, command)

    def wait_until_ready(self):
        if self.process.stdout.readline() != "ready\n":
            raise RuntimeError(f"fault_timer did not start: {self.log()}")

    def start(self):
        print(file=self.process.stdin, flush=True)

    def result(self):
        """Waits for the end, and returns what the program measured."""
        outcome = self.finish()
        if outcome.status != 0:
            raise RuntimeError(f"fault_timer gave status {outcome.status}: {outcome.log}")
        return json.loads(outcome.output)
