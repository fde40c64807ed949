"""The ways to run a job under a limit. Each returns a record of one run.

A record has `seconds` and `failure`: None, or why the run does not count. If its output was
wrong, it also has `output` and `expected_output`.
"""

import subprocess
import time
from dataclasses import dataclass

from harness import GIB, Cluster, process
from harness.cgroup import Cgroup
from harness.container import Container

from .reference import Reference
from .swap import swapping_to

HOSTS = 8  # Enough racks for 4+2 with one to spare, beside the borrower's.
SWAP_BYTES = 4 * GIB


@dataclass
class Trial:
    command: list
    reference: Reference
    limit: int
    patience_seconds: float
    delay_us: int
    protection: str
    options: tuple = ()  # More for `spillway run`.

    def start_cluster(self):
        return Cluster(hosts=HOSTS, lend="8G", delay_us=self.delay_us)

    def verdict(self, status, output):
        """The part of a record that says whether the run was right."""
        if status != 0:
            return {"failure": f"exit status {status}"}
        if output != self.reference.output:
            return {"failure": "WRONG OUTPUT", "output": output,
                    "expected_output": self.reference.output}
        return {"failure": None}


def _kill_a_donor_near_the_peak(trial, cluster, container):
    overflow = trial.reference.peak_bytes - trial.limit
    if not container.wait_until_borrowed(overflow // 2, trial.patience_seconds):
        return False
    cluster.fullest_donor().kill()
    return True


def run_spillway(trial, kill_donor=False):
    with trial.start_cluster() as cluster:
        idle_cpu = {host: process.cpu_seconds(host.pid) for host in cluster.hosts}
        start = time.monotonic()
        with Container(cluster[0], trial.limit, trial.command, trial.protection,
                       options=trial.options) as container:
            try:
                killed = kill_donor and _kill_a_donor_near_the_peak(trial, cluster, container)
                outcome = container.finish(trial.patience_seconds)
            except (subprocess.TimeoutExpired, TimeoutError):
                return {"seconds": trial.patience_seconds, "failure": "hung",
                        "log": container.log()}
        seconds = time.monotonic() - start
        verdict = trial.verdict(outcome.status, outcome.output)
        if kill_donor and not killed:
            verdict["failure"] = verdict["failure"] or "ended before the kill"
        donor_cpu = sum(process.cpu_seconds(host.pid) - idle_cpu[host]
                        for host in cluster.serving())
    return outcome.report | verdict | {"seconds": seconds, "log": outcome.log,
                                       "donor_cpu_seconds": donor_cpu}


def run_swap(trial, rival):
    with swapping_to(rival, SWAP_BYTES, trial.start_cluster), Cgroup.create(trial.limit) as cgroup:
        start = time.monotonic()
        job = subprocess.Popen(cgroup.wrap(trial.command), stdout=subprocess.PIPE,
                               stderr=subprocess.DEVNULL, text=True)
        try:
            output, _ = job.communicate(timeout=trial.patience_seconds)
        except subprocess.TimeoutExpired:
            return {"seconds": trial.patience_seconds, "failure": "hung"}
        verdict = ({"failure": "OOM-killed"} if cgroup.oom_kills()
                   else trial.verdict(job.returncode, output))
        return verdict | {"seconds": time.monotonic() - start}


def run_contender(name, trial):
    if name in ("spillway", "donor-killed"):
        return run_spillway(trial, kill_donor=name == "donor-killed")
    return run_swap(trial, name)
