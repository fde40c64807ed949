"""The real programs that Spillway is judged on. workloads/README.md describes them."""

import fcntl
import os
import subprocess
from dataclasses import dataclass

from harness import ROOT

SOURCES = ROOT / "bench" / "workloads"
BINARIES = ROOT / "build" / "workloads"


@dataclass(frozen=True)
class Workload:
    name: str
    kind: str
    go_source: str = None

    def command(self, seed, percent):
        """Compiles the program first if it needs that, so that no run pays for it."""
        program = self._compile() if self.go_source else SOURCES / self.name
        return [str(program), str(seed), str(percent)]

    def _compile(self):
        source, binary = SOURCES / self.go_source, BINARIES / self.name
        BINARIES.mkdir(parents=True, exist_ok=True)
        with source.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not binary.exists() or binary.stat().st_mtime < source.stat().st_mtime:
                settings = {"CGO_ENABLED": "0", "GOCACHE": str(BINARIES / "go-cache")}
                subprocess.run(["go", "build", "-o", binary, source], check=True,
                               env=os.environ | settings)
        return binary


WORKLOADS = {workload.name: workload for workload in [
    Workload("sort", "gentle"),
    Workload("pandas", "gentle"),
    Workload("sqlite", "gentle"),
    Workload("matmul", "gentle"),
    Workload("redis", "gentle"),
    Workload("jvm", "hard"),
    Workload("go", "hard", go_source="search.go"),
    Workload("graph", "hard"),
    Workload("hashjoin", "hard"),
    Workload("columns", "hard"),
    Workload("hotset", "hard"),
    Workload("pipeline", "hard"),
    Workload("pool", "forking"),
    Workload("bgsave", "forking"),
    Workload("node", "held-out"),
    Workload("ledger", "held-out"),
    Workload("fft", "held-out"),
    Workload("backprop", "held-out"),
    Workload("merge", "held-out"),
    Workload("records", "held-out"),
    Workload("strings", "held-out"),
]}
KINDS = ("gentle", "hard", "forking", "held-out")
