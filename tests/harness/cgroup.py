"""Memory cgroups, v1 or v2."""

import contextlib
import fcntl
import os
import signal
import tempfile
from pathlib import Path

from .program import wait_until

MOUNT = Path("/sys/fs/cgroup")
V2 = (MOUNT / "cgroup.controllers").exists()
CALLERS = "spillway-callers"


@contextlib.contextmanager
def _delegation(parent):
    """Lets a v2 cgroup have memory cgroups inside it, as src/container/cgroups/delegation.h describes."""
    control = parent / "cgroup.subtree_control"
    with control.open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if "memory" not in lock.read().split():
            (parent / CALLERS).mkdir(exist_ok=True)
            for pid in (parent / "cgroup.procs").read_text().split():
                with contextlib.suppress(OSError):
                    (parent / CALLERS / "cgroup.procs").write_text(pid)
            control.write_text("+memory")
        yield


@contextlib.contextmanager
def task_limited():
    """A new cgroup that has a pids.max, beneath the caller's, and a wrapper that enters it."""
    memberships = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    controller = "" if V2 else "pids"
    cgroup = Path(tempfile.mkdtemp(dir=MOUNT / controller / memberships[controller].lstrip("/")))
    try:
        if V2:
            (cgroup.parent / "cgroup.subtree_control").write_text("+pids")
        yield cgroup, ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', cgroup]
    finally:
        wait_until(lambda: not (cgroup / ("cgroup.threads" if V2 else "tasks")).read_text(), "it is empty")
        cgroup.rmdir()


class Cgroup:
    def __init__(self, path):
        self.path = path

    @classmethod
    def of(cls, pid):
        for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if controllers == ("" if V2 else "memory"):
                return cls(MOUNT / controllers / path.lstrip("/"))
        raise RuntimeError("this machine has no memory controller")

    @classmethod
    def own(cls):
        path = cls.of("self").path
        return cls(path.parent if path.name == CALLERS else path)

    @classmethod
    @contextlib.contextmanager
    def create(cls, limit=None, parent=None, may_swap=False):
        """A new cgroup beneath the caller's, or beneath `parent`. Leaving removes it.

        By default, one that reaches its limit keeps out of any swap that somebody else has on.
        """
        parent = (parent or cls.own()).path
        with _delegation(parent) if V2 else contextlib.nullcontext():
            cgroup = cls(Path(tempfile.mkdtemp(prefix="harness-", dir=parent)))
        try:
            if limit:
                cgroup.limit_file.write_text(str(limit))
            if limit and not may_swap:
                (cgroup.path / ("memory.swap.max" if V2 else "memory.swappiness")).write_text("0")
            yield cgroup
        finally:
            cgroup.remove()

    @property
    def limit_file(self):
        return self.path / ("memory.max" if V2 else "memory.limit_in_bytes")

    def wrap(self, command):
        """The command, made to start inside this cgroup."""
        return ["sh", "-c", 'echo $$ >"$0" && exec "$@"', self.path / "cgroup.procs", *command]

    def pids(self):
        return [int(pid) for file in self.path.rglob("cgroup.procs")
                for pid in file.read_text().split()]

    def peak_bytes(self):
        """The most that was ever charged, page cache and kernel memory included."""
        return int((self.path / ("memory.peak" if V2 else "memory.max_usage_in_bytes")).read_text())

    def uncached_bytes(self):
        """Unlike a resident size, this counts pages that are unmapped but still pinned."""
        used = int((self.path / ("memory.current" if V2 else "memory.usage_in_bytes")).read_text())
        stat = self._counters("memory.stat")  # It takes shared memory for cache.
        return used - (stat["file"] - stat["shmem"] if V2 else stat["total_cache"] - stat["total_shmem"])

    def anonymous_and_shared_bytes(self):
        stat = self._counters("memory.stat")
        return stat["anon"] + stat["shmem"] if V2 else stat["total_rss"] + stat["total_shmem"]

    def swap_bytes(self):
        """What has a place in swap, even if it is resident again."""
        stat = self._counters("memory.stat")
        return int((self.path / "memory.swap.current").read_text()) if V2 else stat["swap"] + stat["swapcached"]

    def oom_kills(self):
        return self._counters("memory.events" if V2 else "memory.oom_control")["oom_kill"]

    def troubles(self):
        """What the kernel has counted at the limit, in words."""
        names = ["memory.events"] if V2 else ["memory.oom_control", "memory.failcnt"]
        try:
            return ", ".join(f"{name}: {' '.join((self.path / name).read_text().split())}"
                             for name in names)
        except OSError:
            return "its cgroup is gone"

    def kill(self):
        """Kills what it holds, and says whether it was empty already."""
        try:
            pids = self.pids()
        except OSError:
            return not self.path.exists()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        return not pids

    def remove(self):
        """Kills what it holds first."""
        wait_until(self._try_remove, f"{self.path} is removed")

    def _counters(self, name):
        lines = (self.path / name).read_text().splitlines()
        return {key: int(value) for key, value in map(str.split, lines)}

    def _try_remove(self):
        self.kill()
        with contextlib.suppress(OSError):
            self.path.rmdir()
        return not self.path.exists()
