"""What a trial of the gate is, and which ones there are."""

import itertools
import shlex
from dataclasses import dataclass

from harness import MIB

KERNELS = ["6.12", "7.x"]
# memory.high, where a trial has one, is this part of the limit below it.
HIGH_MARGIN = 1 / 16

# Each needs 80 to 100 MiB, reads no input, and prints the same on any machine.
REAL_PROGRAMS = {
    "sort": "sh -c '/bin/seq -f %02000g 40000 | /bin/sort -r -S 200M --parallel 4 | /bin/cut -c 1995-'",
    "sqlite3": "sqlite3 :memory: " + shlex.quote(
        "create table t as select value, cast(zeroblob(3900) || value as blob) as b from generate_series(1, 20000);"
        "select count(*), sum(length(b)), sum(cast(substr(b, 3901) as int)) from t where value % 16 = 0"),
    "perl": "perl -e " + shlex.quote(
        'my %h; $h{$_} = sprintf("%08d", $_) x 500 for 1..20000;'
        'my $sum; $sum += substr($h{$_}, -8) for reverse 1..20000; print $sum'),
    "zstd": "sh -c '/bin/seq -f %02000g 45000 | zstd -1 -T4 -B32M'",
}
REAL_BINARIES = ["seq", "cut", *REAL_PROGRAMS]


def least_limit_mib(threads, huge_pages):
    """The promise: room for the devices' queues, and for the batch that each reclaiming thread holds."""
    return 64 + (2 * threads if huge_pages else threads // 4)


@dataclass(frozen=True)
class Trial:
    kernel: str
    processors: int
    mglru: bool
    huge_pages: bool
    high: bool
    fault: str  # See trial.sh. With `none` and `cut` the swap server is left alone.
    job: str  # A kind of burst.cc's, or one of REAL_PROGRAMS.
    threads: int
    limit_mib: int
    protected: bool = False  # By the agent, which then decides on MGLRU and memory.high.

    def command(self):
        if self.job in REAL_PROGRAMS:
            return REAL_PROGRAMS[self.job]
        # Against a stalled server it must want more than the queues can take.
        size = self.limit_mib + 4 if self.fault == "none" else self.limit_mib * 2
        return f"burst {self.job} {size} {self.threads}"

    def line(self, number):
        """Its call in trial.sh. The allowance is over twice what the job can need.

        trial.sh keeps the agent from a cgroup whose allowance has no end.
        """
        limit = self.limit_mib * MIB
        if self.protected:
            mglru, high, allowance = "-", "max", 3 * limit
        else:
            mglru, high, allowance = "ny"[self.mglru], int(limit * (1 - HIGH_MARGIN)) if self.high else "max", "max"
        return shlex.join(map(str, ["trial", number, mglru, "always" if self.huge_pages else "never", self.fault,
                                    limit, high, allowance, self.command()]))


def _settings():
    return itertools.product(KERNELS, [True, False], [True, False], [True, False])


def _scenes():
    """Each is a fault, a job, its threads and the guest's processors.

    Most have one processor: emulated ones that share cores spend their time waiting for each other.
    """
    yield from itertools.product(["none"], ["private"], [8, 16, 32, 64], [1, 1, 1, 2, 4])
    for job, counts in [("private", [1, 2, 4, 128]), ("shared", [1, 4, 16, 64, 256]),
                        ("read", [1, 2, 4, 16, 64]), ("reread", [1])]:
        yield from (("none", job, threads, 1) for threads in counts)
    for job, counts in [("private", [1, 2, 4, 8, 16, 32, 64, 256]), ("shared", [1, 32, 256]), ("read", [1, 16]),
                        ("reread", [1, 4, 64])]:
        yield from (("stopped", job, threads, 1) for threads in counts)
    yield "stopped", "private", 16, 2
    yield from itertools.product(["slow", "killed"], ["private"], [1, 8, 32], [1])
    yield from (("stopped", job, 4, 1) for job in REAL_PROGRAMS)
    yield "none", "zstd", 4, 2


def promised():
    """1,008 trials at the least limit that is promised: each scene under all 16 settings."""
    # Shared memory has no huge pages by default.
    return [Trial(kernel, processors, mglru, huge_pages, high, fault, job, threads,
                  least_limit_mib(threads, huge_pages and job not in ("shared", "reread")))
            for fault, job, threads, processors in _scenes() for kernel, mglru, huge_pages, high in _settings()]


def below_the_promise():
    """Stalls under limits that are too small, to show where kills begin."""
    return [Trial(kernel, 1, mglru, huge_pages, high, "stopped", "private", threads, limit)
            for threads, limit in [(1, 16), (1, 32), (1, 48), (64, 32), (64, 48), (64, 64)]
            for kernel, mglru, huge_pages, high in _settings()]


def first_reclaims():
    """Many threads on several processors meet the limit together, which is when MGLRU kills."""
    return [Trial(kernel, 4, mglru, huge_pages, high, "cut", "private", 64, least_limit_mib(64, huge_pages))
            for _ in range(20) for kernel, mglru, huge_pages, high in _settings()]


def all_active():
    """The classic lists go by counts that may be 2 s old, and can miss that no page is inactive."""
    return [Trial(kernel, 1, mglru, False, high, fault, "reread", threads, least_limit_mib(threads, False))
            for fault, kernel, mglru, high, threads in itertools.product(
                ["none", "stopped"], KERNELS, [True, False], [True, False], [1, 4, 16, 64])]


SERIES = {"promised": promised, "all-active": all_active, "first-reclaims": first_reclaims, "below": below_the_promise}
