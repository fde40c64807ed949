"""A donor whose processors are overloaded."""

import os
import subprocess
import time
from pathlib import Path

import pytest

from harness import MIB

BUSY_LOOPS = 32
BUSY_LOOP = ["bash", "-c", "read _; while ((SECONDS < 20)); do :; done"]


@pytest.mark.alone
def test_a_reclaim_starts_in_time_beside_work_of_higher_priority(cleanup, start_cluster, start_device):
    cluster = start_cluster(hosts=3, slab="4M")
    start_device(cluster[0], 16 * MIB).fill()
    donor = max(cluster[1:], key=lambda host: host.lent_bytes())
    core = {max(os.sched_getaffinity(0))}
    for thread in Path(f"/proc/{donor.pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), core)
    loops = []
    for _ in range(BUSY_LOOPS):
        loop = cleanup.enter_context(subprocess.Popen(BUSY_LOOP, stdin=subprocess.PIPE, start_new_session=True))
        cleanup.callback(loop.kill)
        os.sched_setaffinity(loop.pid, core)
        os.setpriority(os.PRIO_PROCESS, loop.pid, -20)
        if (group := Path(f"/proc/{loop.pid}/autogroup")).exists():
            group.write_text("-20")  # Or else that counts only within its own session.
        loops.append(loop)
    for loop in loops:
        loop.stdin.close()
    time.sleep(1)

    try:
        donor.command("reclaim", "1T", timeout=2)
    finally:
        for loop in loops:
            loop.kill()
