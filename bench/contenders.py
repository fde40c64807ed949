"""The ways to run a job under a limit. Each returns a record of one run.

A record has `seconds` and `failure`: None, or why the run does not count. If its output was
wrong, it also has `output` and `expected_output`.
"""

import contextlib
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass, field, replace
from pathlib import Path

from harness import GIB, SPILLWAY, Cluster, machine_swap, wait_until
from harness.cgroup import Cgroup
from harness.container import Container

from .reference import Reference, run_reference
from .swap import charging_zswap, swapping_to

TOTAL_OVER_LIMIT = 8  # As the agent gives by default.
HOSTS = 8  # Enough racks for 4+2 with one to spare, beside the borrower's.
LEAST_SWAP_BYTES = 4 * GIB
CUT_OFF = "cut off"  # It was still running when the benchmark's patience ended.
TUNED_HOST = "no limit, huge pages"


def on_cores(cores):
    """What to put before a command to confine it to these cores, if any."""
    return ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []


@dataclass
class Trial:
    command: list
    reference: Reference
    limit: int
    patience_seconds: float
    delay_us: int
    protection: str
    options: tuple = ()  # More for `spillway run`.
    settings: dict = field(default_factory=dict)  # More for every agent.toml.
    cores: tuple = ()  # If any, the job gets only these, and the agents the rest.

    def start_cluster(self, program=SPILLWAY):
        rest = self.cores and sorted(os.sched_getaffinity(0) - set(self.cores))
        return Cluster(hosts=HOSTS, lend="8G", delay_us=self.delay_us, program=program,
                       wrapper=on_cores(rest), **self.settings)

    def verdict(self, status, output):
        """The part of a record that says whether the run was right."""
        if status != 0:
            return {"failure": f"exit status {status}"}
        if output != self.reference.output:
            return {"failure": "WRONG OUTPUT", "output": output,
                    "expected_output": self.reference.output}
        return {"failure": None}


def cpu_seconds(pid):
    """A process's CPU time so far, threads that have ended included."""
    stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def agent_usage(host):
    """What the kernel has counted for an agent so far."""
    io = dict(line.split(": ") for line in Path(f"/proc/{host.pid}/io").read_text().splitlines())
    return {"donor_cpu_seconds": cpu_seconds(host.pid), "donor_disk_bytes": int(io["write_bytes"])}


def usage_since(before):
    """`before` maps hosts to their `agent_usage`. Hosts that have been killed are left out."""
    now = {host: agent_usage(host) for host in before if host.serving}
    return {figure: sum(usage[figure] - before[host][figure] for host, usage in now.items())
            for figure in ("donor_cpu_seconds", "donor_disk_bytes")}


def _kill_a_donor_near_the_peak(trial, cluster, container):
    overflow = trial.reference.peak_bytes - trial.limit

    def remote_bytes():  # The host has no other job.
        return sum(borrower["remote_bytes"] for borrower in cluster[0].status()["borrowers"])

    wait_until(lambda: not container.running or remote_bytes() >= overflow // 2,
               "half of the overflow is on donors", trial.patience_seconds)
    if not container.running:
        return False
    cluster.fullest_donor().kill()
    return True


def _turn_swap_on(host):
    """A real host has it on from the start. A modelled one waits for its first container."""
    host.command("run", "--memory", GIB, "--", "true")


def run_spillway(trial, program=SPILLWAY, kill_donor=False):
    with machine_swap.reserved(), trial.start_cluster(program) as cluster:
        _turn_swap_on(cluster[0])
        idle = {host: agent_usage(host) for host in cluster.hosts[1:]}
        start = time.monotonic()
        with Container(cluster[0], trial.limit, trial.command, trial.protection,
                       on_cores(trial.cores), trial.options) as container:
            try:
                killed = kill_donor and _kill_a_donor_near_the_peak(trial, cluster, container)
                outcome = container.finish(trial.patience_seconds)
            except (subprocess.TimeoutExpired, TimeoutError):
                return {"seconds": trial.patience_seconds, "failure": CUT_OFF,
                        "log": container.log()}
        seconds = time.monotonic() - start
        verdict = trial.verdict(outcome.status, outcome.output)
        if kill_donor and not killed:
            verdict["failure"] = verdict["failure"] or "ended before the kill"
        usage = usage_since(idle)
        usage["pager_cpu_seconds"] = cpu_seconds(machine_swap.server_pid()) + cpu_seconds(cluster[0].pid)
    return outcome.report | verdict | usage | {"seconds": seconds, "log": outcome.log}


def run_with_local_loan(trial):
    """The job's own host has memory to spare, and lends it.

    The job is shown a total, or Node.js would size its young generation for the resident size.
    """
    total = ["--total", str(TOTAL_OVER_LIMIT * trial.limit)]
    return run_spillway(replace(trial, settings={"lend_locally": "8G"} | trial.settings,
                                options=[*total, *trial.options]))


def run_on_tuned_host(trial):
    """With enough memory, while the swap engine has the host's huge pages set as it wants them."""
    trial = replace(trial, settings=trial.settings | {"engine": "swap"})
    with machine_swap.reserved(), trial.start_cluster() as cluster:
        _turn_swap_on(cluster[0])
        run = run_reference([*on_cores(trial.cores), *trial.command])
    return trial.verdict(0, run.output) | {"seconds": run.seconds, "peak_bytes": run.peak_bytes}


def _run_in_limit(trial, environment=None, has_zswap=False):
    with (Cgroup.create(trial.limit, may_swap=True) as cgroup,
          charging_zswap(cgroup, trial.limit) if has_zswap else contextlib.nullcontext(),
          tempfile.TemporaryFile("w+") as log):
        start = time.monotonic()
        job = subprocess.Popen(cgroup.wrap([*on_cores(trial.cores), *trial.command]), text=True,
                               stdout=subprocess.PIPE, stderr=log, env=environment)
        try:
            output, _ = job.communicate(timeout=trial.patience_seconds)
        except subprocess.TimeoutExpired:
            return {"seconds": trial.patience_seconds, "failure": CUT_OFF}
        seconds = time.monotonic() - start
        verdict = ({"failure": "OOM-killed"} if cgroup.oom_kills()
                   else trial.verdict(job.returncode, output))
        log.seek(0)
        return verdict | {"seconds": seconds, "log": log.read()}


def run_swap(trial, rival):
    # A page keeps its place in swap after it is read back, so all of the job may need one.
    size = max(LEAST_SWAP_BYTES, (trial.reference.peak_bytes // GIB + 2) * GIB)
    with swapping_to(rival, size, trial.start_cluster):
        return _run_in_limit(trial, has_zswap=rival == "zswap")


def run_own_spilling(trial, share):
    """The engine is told to keep to this share of the limit, and has a folder on disk."""
    with tempfile.TemporaryDirectory(prefix="spill-", dir="/var/tmp") as folder:
        return _run_in_limit(trial, os.environ | {"SPILL_LIMIT": str(int(share * trial.limit)),
                                                  "SPILL_DIRECTORY": folder})
