"""The real programs that Spillway is judged on. The READMEs of their folders describe them."""

import fcntl
import hashlib
import os
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness import ROOT

BINARIES = ROOT / "build" / "workloads"
SPARK = Path(os.environ.get("ENGINES_CACHE", "/var/cache/spillway-engines"), "spark")


def _install_spark():
    if (SPARK / "bin" / "spark-submit").exists():
        return
    if not shutil.which("micromamba"):
        raise SystemExit("Spark comes from conda-forge: install micromamba, or name other programs")
    subprocess.run(["micromamba", "create", "--yes", "--quiet", "--prefix", SPARK,
                    "--channel", "conda-forge", "python=3.11", "pyspark=4.1"], check=True)


@dataclass(frozen=True)
class Workload:
    name: str
    kind: str
    threads: int = 1  # Or processes: how many it keeps busy.
    source: str = None  # If it is compiled: Go, or C++ that links the library of its name.
    spills_by_itself: bool = False  # If told to by SPILL_LIMIT and SPILL_DIRECTORY.
    needs_spark: bool = False  # Or the Arrow that comes with it.

    @property
    def folder(self):
        return ROOT / "bench" / ("engines" if self.kind.endswith("engine") else "workloads")

    def command(self, seed, percent):
        """First compiles the program or installs Spark, so that no run pays for that."""
        if self.needs_spark:
            _install_spark()
        program = self._compile() if self.source else self.folder / self.name
        return [str(program), str(seed), str(percent)]

    def version(self):
        """A hash that changes with the program, or with a Java source that it names."""
        text = (self.folder / (self.source or self.name)).read_bytes()
        java = [path for path in sorted(self.folder.glob("*.java")) if path.name.encode() in text]
        return hashlib.sha256(text + b"".join(path.read_bytes() for path in java)).hexdigest()[:8]

    def _compile(self):
        source, binary = self.folder / self.source, BINARIES / self.name
        BINARIES.mkdir(parents=True, exist_ok=True)
        with source.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not binary.exists() or binary.stat().st_mtime < source.stat().st_mtime:
                settings = {"CGO_ENABLED": "0", "GOCACHE": str(BINARIES / "go-cache")}
                command = (["go", "build", "-o", binary, source] if source.suffix == ".go" else
                           ["g++", "-std=c++20", "-O2", "-o", binary, source, f"-l{self.name}"])
                subprocess.run(command, check=True, env=os.environ | settings)
        return binary


WORKLOADS = {workload.name: workload for workload in [
    Workload("sort", "gentle", threads=2),
    Workload("pandas", "gentle"),
    Workload("sqlite", "gentle"),
    Workload("matmul", "gentle", threads=4),
    Workload("redis", "gentle", threads=2),
    Workload("jvm", "hard", threads=4),
    Workload("go", "hard", threads=4, source="search.go"),
    Workload("graph", "hard"),
    Workload("hashjoin", "hard"),
    Workload("columns", "hard", threads=4),
    Workload("hotset", "hard"),
    Workload("pipeline", "hard", threads=3),
    Workload("pool", "forking", threads=4),
    Workload("bgsave", "forking", threads=3),
    Workload("node", "held-out"),
    Workload("ledger", "held-out", threads=4),
    Workload("fft", "held-out", threads=4),
    Workload("backprop", "held-out", threads=2),
    Workload("merge", "held-out"),
    Workload("records", "held-out"),
    Workload("strings", "held-out"),
]}
ENGINES = {engine.name: engine for engine in [
    Workload("duckdb", "engine", threads=8, spills_by_itself=True),
    Workload("lucene", "engine", threads=8),
    Workload("polars", "engine", threads=8),
    Workload("dask", "engine", threads=7),
    Workload("xgboost", "engine", threads=8),
    Workload("h2", "engine", threads=8),
    Workload("memcached", "engine", threads=8),
    Workload("faiss", "held-out-engine", threads=8),
    Workload("rocksdb", "held-out-engine", threads=8, source="rocksdb.cc"),
    Workload("postgres", "shared-memory-engine", threads=8),
    Workload("spark", "data-engine", threads=7, needs_spark=True),
    Workload("spark-tmpfs", "data-engine", threads=7, needs_spark=True),
    Workload("arrow-shm", "data-engine", threads=4, needs_spark=True),
    Workload("mp-shm", "data-engine", threads=6),
]}
PROGRAMS = ENGINES | WORKLOADS
DEFAULT_KINDS = ("engine", "gentle", "hard", "forking",
                 *(["data-engine"] if shutil.which("micromamba") else []))
KINDS = ("engine", "data-engine", "held-out-engine", "shared-memory-engine", "gentle", "hard",
         "forking", "held-out")
