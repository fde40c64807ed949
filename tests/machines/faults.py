"""The faults that a machine can inflict on itself. Each is in force for a `with` block.

Power cuts, slow disks and replaced machines must come from outside.
"""

import contextlib
import math
import os
import random
import signal
import subprocess
import time
from pathlib import Path

from harness import machine_swap, process, wait_until

TABLE = "spillway_faults"
BALLAST = "ballast"
CLOCK_JUMPS = (-400 * 86400, -7200, -40, 40, 7200, 400 * 86400)


def nft(script, check=True):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=check, capture_output=True)


@contextlib.contextmanager
def dropping(book, hooks, percent=100):
    """Only Spillway's port, so that the machine stays in its operator's reach."""
    port = book.host().status()["listen"].rpartition(":")[2]
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    rules = "".join(f"tcp {end} {port} {chance} drop\n" for end in ("sport", "dport"))
    chains = "".join(f"chain {hook}_rules {{\ntype filter hook {hook} priority 0\n{rules}}}\n"
                     for hook in hooks)
    nft(f"table inet {TABLE} {{\n{chains}}}\n")
    try:
        yield
    finally:
        nft(f"delete table inet {TABLE}", check=False)


def cut_off(book):
    return dropping(book, ("input", "output"))


def deafen(book):
    return dropping(book, ("input",))


def lose_packets(book):
    return dropping(book, ("input",), random.choice((1, 5, 20)))


@contextlib.contextmanager
def pause(book):
    """The agent, and the borrowers, swap server included, with their programs."""
    host = book.host()
    status = host.status()
    pids = {host.pid, *(borrower["pid"] for borrower in status["borrowers"])}
    for container in (each for each in status["containers"] if each["pid"]):
        with contextlib.suppress(ProcessLookupError):
            pids.add(os.getpgid(container["pid"]))

    def send(number):
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                (os.killpg if os.getpgid(pid) == pid else os.kill)(pid, number)

    send(signal.SIGSTOP)
    try:
        yield
    finally:
        send(signal.SIGCONT)


@contextlib.contextmanager
def jump_clock(book):
    time.clock_settime(time.CLOCK_REALTIME, book.now() + random.choice(CLOCK_JUMPS))
    try:
        yield
    finally:
        time.clock_settime(time.CLOCK_REALTIME, book.now())


@contextlib.contextmanager
def fill_disk(book):
    """The agent's disk should be a file system of its own."""
    path = Path(book.latest("boot")["disk"], BALLAST)
    size, step = 0, 1 << 40
    try:
        with path.open("wb") as ballast:
            while step := step // 2:
                with contextlib.suppress(OSError):
                    os.posix_fallocate(ballast.fileno(), size, step)
                    size += step
        yield
    finally:
        path.unlink(missing_ok=True)


@contextlib.contextmanager
def reclaim(book):
    host, boot, idle = book.host(), book.latest("boot"), book.latest("agent")["resident"]
    lent, began = host.lent_bytes(), book.now()
    done = host.command("reclaim", boot["lend"], check=False).returncode == 0
    book.note("reclaim", began=began, seconds=book.now() - began if done else math.inf, lent=lent,
              kept=process.resident_bytes(host.pid) - idle)
    try:
        yield
    finally:
        wait_until(lambda: host.command("lend", boot["lend"], check=False).returncode == 0,
                   "the agent lends again")


@contextlib.contextmanager
def kill_agent(book):
    book.host().kill()
    yield


@contextlib.contextmanager
def kill_swap_server(_book):
    """It lasts until there is a new standby, since a loop device does not survive the death of both."""
    def has_successors():
        standby = (machine_swap.FOLDER / "standby.pid").read_text().strip()
        return standby and len({killed, machine_swap.server_pid(), int(standby)}) == 3

    killed = machine_swap.server_pid()
    os.kill(killed, signal.SIGKILL)
    wait_until(has_successors, "the swap server has a successor")
    yield


# A reclaim is left out: a loss that follows one, before the repair, is beyond the fault model.
DISTURBANCES = (cut_off, deafen, lose_packets, pause, jump_clock, fill_disk)
SWAP_DISTURBANCES = (*DISTURBANCES, kill_swap_server)
FAULTS = {fault.__name__: fault for fault in (*SWAP_DISTURBANCES, reclaim, kill_agent)}


def heal(book, disk):
    """Ends what a power cut has left in force."""
    nft(f"delete table inet {TABLE}", check=False)
    (disk / BALLAST).unlink(missing_ok=True)
    if abs(time.time() - book.now()) > 1:
        time.clock_settime(time.CLOCK_REALTIME, book.now())


def strike(book, fault, seconds):
    book.note("fault", fault=fault.__name__, seconds=seconds)
    with fault(book):
        time.sleep(seconds)
    book.note("fault ended", fault=fault.__name__)


def disturb(book, options):
    """On many machines at once, these overlap in every mix."""
    draws = random.Random(f"{options.seed} {book.directory.name}")
    while book.now() + (gap := draws.expovariate(1 / options.mean_gap)) < options.until:
        time.sleep(gap)
        choices = SWAP_DISTURBANCES if machine_swap.areas() else DISTURBANCES
        fault, seconds = draws.choice(choices), draws.uniform(0, draws.choice((1, 6, 25)))
        with contextlib.suppress(RuntimeError):  # The agent was down, and could not be asked.
            strike(book, fault, seconds)
