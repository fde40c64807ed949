"""This machine's own swap, which everything on it shares."""

import contextlib
import fcntl
import os
import time
from pathlib import Path

from .program import spillway

FOLDER = Path("/run/spillway-swap")
LOCK = Path("/run/lock/spillway-swap.lock")
LOCK_IS_HELD = "SPILLWAY_SWAP_LOCK_HELD"  # Set by a caller that has taken the lock itself.


class SwapUnavailable(RuntimeError):
    pass


def areas():
    """Maps each area that is on to the bytes that it holds."""
    rows = map(str.split, Path("/proc/swaps").read_text().splitlines()[1:])
    return {row[0]: int(row[3]) * 1024 for row in rows}


def pages_written():
    """The kernel's count. A machine that reclaims idle memory, as by DAMON, writes a few pages to any area."""
    return int(dict(map(str.split, Path("/proc/vmstat").read_text().splitlines()))["pswpout"])


def server_pid():
    return int((FOLDER / "serving").read_text())


def turn_off():
    """Waits for as long as it takes, since giving pages up could harm programs that are not ours."""
    while spillway("swap", "off", check=False, timeout=None).returncode != 0:
        time.sleep(1)


def meminfo():
    """In bytes."""
    return {line.split(":")[0]: int(line.split()[1]) * 1024
            for line in Path("/proc/meminfo").read_text().splitlines()}


def _free_share():
    sizes = meminfo()
    return sizes["MemFree"] / sizes["MemTotal"]


@contextlib.contextmanager
def reserved():
    """Waits for other tests and benchmarks that use swap. Fails if it is left on afterwards.

    With a quarter of the memory free, the kernel swaps only for cgroups that are at their limits.
    """
    with LOCK.open("w") as lock:
        if LOCK_IS_HELD not in os.environ:
            fcntl.flock(lock, fcntl.LOCK_EX)
        spillway("swap", "recover")
        if _free_share() < 1 / 4:
            raise SwapUnavailable("less than a quarter of the machine's memory is free")
        before = areas().keys()
        try:
            yield
        finally:
            if left := areas().keys() - before:
                spillway("swap", "off")
                raise RuntimeError(f"swap was left on: {sorted(left)}")
