"""On cgroup v1, a thread that fell asleep at the limit goes on once there is room, whatever made it."""

import os
import signal
import socket
import subprocess

import pytest

from harness import MIB, process, wait_until
from harness.cgroup import V2
from harness.puppet import PUPPET, Puppet

SO_SNDBUFFORCE = 32


@pytest.mark.skipif(V2, reason="only cgroup v1 puts a thread to sleep at the limit")
def test_room_that_the_kernel_announces_to_nobody_is_used(contain):
    """A socket's small buffers are freed in silence, as are the charges that each processor keeps in stock."""
    container = contain(96 * MIB, PUPPET)
    puppet = Puppet(container.pager)
    pagers = (container.pager.pid, process.watchdog_of(container.pager.pid))
    receiver, sender = socket.socketpair()
    with receiver, sender:
        sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 4 * MIB)
        subprocess.run(puppet.cgroup.wrap(["dd", "if=/dev/zero", "bs=1000", "count=400"]), stdout=sender, check=True)
        process.stop(*pagers)
        try:
            puppet.send("grow 144")
            wait_until(lambda: "under_oom 1" in puppet.cgroup.troubles(), "it sleeps at the limit")
            receiver.close()
        finally:
            for pid in pagers:
                os.kill(pid, signal.SIGCONT)
    puppet.send("check")
    outcome = container.finish(60)
    assert (outcome.status, outcome.output) == (0, "ok\nok\n")
