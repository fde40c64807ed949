"""Freeing dead pages stops no job, keeps no ended job's slabs, and refuses no new job."""

import contextlib
import sys
import time

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.checks import KnownFailure, known_failure_if
from harness.container import Container

pytestmark = [pytest.mark.swap, pytest.mark.long, pytest.mark.timeout(900)]

# For each line of input it maps and unmaps some memory, as any allocator does.
JOB = """
import mmap, random, sys
heap = mmap.mmap(-1, 384 << 20, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
heap.madvise(mmap.MADV_NOHUGEPAGE)
pages = random.sample(range(len(heap) >> 12), len(heap) >> 12)
for page in pages:
    heap[page << 12] = 1
print("ready", flush=True)
for _ in sys.stdin:
    mmap.mmap(-1, 1 << 20).close()
    print("mapped", flush=True)
"""


@pytest.fixture
def renewal(cleanup, start_cluster, start_process):
    """A cluster whose hosts are 2 ms apart, and a job on it whose pages a renewal is reading."""
    cluster = start_cluster(hosts=4, lend="1G", delay_us=2000)
    job = cleanup.enter_context(Container(cluster[0], 64 * MIB, [sys.executable, "-c", JOB]))
    assert job.process.stdout.readline() == "ready\n"
    before = cluster[0].borrowed("pages_in")
    start_process([SPILLWAY, "swap", "renew"])
    wait_until(lambda: cluster[0].borrowed("pages_in") > before + 256, "the renewal reads pages", seconds=60)
    return cluster, job


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2021: swapoff holds a process's mappings while it reads its pages")
def test_a_job_does_not_stand_still(renewal):
    _, job = renewal
    began = time.monotonic()
    for _ in range(10):
        print(file=job.process.stdin, flush=True)
        assert job.process.stdout.readline() == "mapped\n"
        known_failure_if(time.monotonic() - began > 1)
        time.sleep(0.1)
        began = time.monotonic()


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2022: a renewal goes on reading an ended job's pages")
def test_an_ended_jobs_slabs_are_free_in_30_seconds(renewal):
    cluster, job = renewal
    job.process.stdin.close()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: cluster.lent_bytes() == 0, "its slabs are free", seconds=30)
    is_late = cluster.lent_bytes() != 0
    assert job.process.wait(600) == 0
    known_failure_if(is_late)


@pytest.mark.xfail(raises=KnownFailure, reason="bug 2023: a new agent cannot take on a swap that is being renewed")
def test_a_new_job_runs_after_a_restart_of_the_agent(renewal):
    cluster, _ = renewal
    cluster[0].start()
    ran = cluster[0].command("run", "--memory", "64M", "--", "true", check=False)
    known_failure_if(ran.returncode != 0 and "renewed" in ran.stderr)
    assert ran.returncode == 0, ran.stderr
