"""What the harness pauses must outlive the shell that started the tests in the background."""

import os
import subprocess
import sys

from harness import ROOT

SHELL = 'set -m; "$0" -c "$1" & wait'
BACKGROUND_JOB = """
import os, signal
from harness import MIB, Cluster, Device, process, wait_until
from harness.load import Load

with Cluster() as cluster, Device(cluster[0], MIB) as device, Load([cluster[0]], MIB, 1) as load:
    shell = os.getppid()
    data = device.fill()
    load.fill()
    load.pause(load.processes[0])
    device.process.send_signal(signal.SIGSTOP)
    for paused in (load.processes[0], device.process):
        wait_until(lambda: process.state(paused.pid) == "T", "it is paused")
    os.kill(shell, signal.SIGKILL)
    wait_until(lambda: not process.state(shell), "the shell is gone")
    load.resume()
    device.process.send_signal(signal.SIGCONT)
    load.verify()
    print("intact" if device.read() == data else "damaged")
"""


def test_what_is_paused_outlives_the_shell():
    job = subprocess.run(["bash", "-c", SHELL, sys.executable, BACKGROUND_JOB],
                         env={**os.environ, "PYTHONPATH": str(ROOT / "tests")},
                         start_new_session=True, stdout=subprocess.PIPE, text=True)
    assert job.stdout == "intact\n"
