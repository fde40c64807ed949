"""Keeps a checked program running under `spillway run`, and notes how each run ends."""

import contextlib
import functools
import subprocess
import threading
import time
from typing import NamedTuple

from bench.catalog import WORKLOADS
from bench.reference import run_reference
from harness import MIB, machine_swap
from harness.container import Container
from harness.puppet import PROGRAMS, PUPPET

from .record import Refusal, Run

LIMIT_MIB = 64
PATIENCE_SECONDS = 400  # Long past the checker's limit, to tell a slow run from a hung one.
HAZARDS = ("cold_pages_replace_a_churning_mapping", "replace_during_eviction", "contended_pages",
           "clean_pages_dirtied", "child_grows_at_once")
REAL_PROGRAMS = ("sort", "pandas", "sqlite", "matmul", "redis", "jvm", "go", "columns", "pool")
PERCENT = 8
OVERRUNS = (1.2, 2)


class Job(NamedTuple):
    command: list
    script: str = ""  # Its input.
    limit: int = LIMIT_MIB * MIB
    output: str | None = None  # None if it checks itself.


@functools.cache
def reference(*command):
    return run_reference(command)


def puppet(_seed):
    """Pages that stay out for long, and a SIGBUS that is owned up to."""
    return Job([PUPPET], f"pin grow {2 * LIMIT_MIB} " + "check check write " * 15 + "check\n")


def walker(seed):
    """Strides, which are read ahead of, and random faults."""
    return Job([PUPPET], f"pin grow {2 * LIMIT_MIB} stride {3 + seed % 60} wander check\n")


def hazard(seed):
    """Races with page-outs, and with the replacing of a mapping."""
    return Job([PROGRAMS / "hazards", HAZARDS[seed % len(HAZARDS)], LIMIT_MIB])


def model(seed):
    """Threads that fork, remap and discard while they are paged."""
    return Job([PROGRAMS / "model", seed, 3 * LIMIT_MIB, 4, 1250])


def workload(name, overrun):
    """A program that knows nothing of Spillway, and must print what it does with enough memory."""
    command = WORKLOADS[name].command(1, PERCENT)
    unlimited = reference(*command)
    return Job(command, "", unlimited.limit(overrun), unlimited.output)


def real(seed):
    return workload(REAL_PROGRAMS[seed % len(REAL_PROGRAMS)], OVERRUNS[seed % len(OVERRUNS)])


def pointers(_seed):
    """Scattered pages, which are read along an array of pointers and then rewritten."""
    return Job([PROGRAMS / "hazards", "pages_behind_an_array_of_pointers", LIMIT_MIB])


def real_pointers(seed):
    return workload(("strings", "sort")[seed % 2], max(OVERRUNS))


def bare_forks(_seed):
    """Forks without glibc, from several threads at once."""
    return Job([PROGRAMS / "hazards", "threads_make_bare_forks_at_once", LIMIT_MIB])


def on_loan(seed):
    """Its host lends it memory, so every reclaim there calls a local loan."""
    return puppet(seed)


def idle_on_loan(_seed):
    """Outlives a reclaim's deadline. On a quiet machine on_loan may end first, and so seem in time."""
    return Job(["sh", "-c", '(cat; sleep 5; echo check) | "$0"', PUPPET], f"grow {2 * LIMIT_MIB}\n")


ALL = (puppet, walker, model, hazard, real, pointers, real_pointers, bare_forks)
# One more borrower changes which hosts a seed strikes, so these have trials of their own.
OPTIONAL = (on_loan, idle_on_loan)
# The others can't tell a child's rightful SIGBUS from a wrong one.
FIT_FOR_LOSS = (puppet, walker, pointers, on_loan)


class ProgramLoop:
    def __init__(self, program, host, wrapper, seed, record):
        self.host = host
        self.container = None
        self.swap_writes_by_last_paging = machine_swap.pages_written()  # The whole machine's count.
        self._record = record
        self._stopping = False
        self._thread = threading.Thread(
            target=self._loop, args=(program, wrapper, seed), daemon=True)
        self._thread.start()

    @property
    def running(self):
        return self.container is not None and self.container.running

    def stop(self):
        """Makes the current run the last."""
        self._stopping = True

    def join(self):
        self._thread.join()

    def _loop(self, program, wrapper, seed):
        try:
            while not self._stopping:
                seed += 1
                self._run(program.__name__, program(seed), wrapper)
        except Exception as error:  # Or the trial would pass for want of load.
            self._record.crashes.append((time.monotonic(), f"{program.__name__}: {error!r}"))

    def _run(self, name, job, wrapper):
        began = time.monotonic()
        with Container(self.host, job.limit, job.command, wrapper=wrapper) as self.container:
            status, output = None, ""
            with contextlib.suppress(subprocess.TimeoutExpired):
                output, _ = self.container.process.communicate(job.script, PATIENCE_SECONDS)
                status = self.container.process.returncode
            log, report = self.container.log(), self.container.report()
        if report.get("paged_out_bytes") != 0:
            self.swap_writes_by_last_paging = machine_swap.pages_written()
        if "Start one with" in log and not output:
            self._record.refusals.append(Refusal(self.host.name, began, time.monotonic(), log))
            return time.sleep(0.1)
        if status == 0 and job.output not in (None, output):
            status, log = 1, log + f"wrong data: {output!r} instead of {job.output!r}"
        self._record.runs.append(Run(" ".join(map(str, job.command)), began, time.monotonic(),
                                     status, output[-100:] + log, name, report))
