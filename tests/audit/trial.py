"""One cluster's life under load and faults. The seed fixes the schedule, though not the races."""

import contextlib
import math
import random
import threading
import time

from harness import PAGE, machine_swap, wait_until
from harness.checks import CRASH

from . import programs
from .client import Client, Traffic
from .episodes import BEYOND_MODEL, Striker
from .record import Record
from .stage import Stage

SLABS = ("2M", None)  # Small ones make for many stripes. None is the default size.


def cut_power_to_a_borrower(stage):
    """Returns the thread that waits for its slabs to be freed, while the trial goes on."""
    with stage.device(stage.outsider, "4+2") as device:
        device.fill()
        stage.cut([stage.outsider])
        stage.kill([stage.outsider])
        device.kill()
    assert sum(stage.held_for(device, host) for host in stage.hosts) >= device.size
    watcher = threading.Thread(target=stage.await_release_of, args=(device, "a power cut"))
    watcher.start()
    return watcher


def start_programs(stage, seed, chosen):
    host = stage.paging_host
    wrapper = stage.network.wrapper(host)
    stage.loops += [programs.ProgramLoop(program, host, wrapper, 1000 * seed, stage.record)
                    for program in chosen]
    wait_until(lambda: any(each["swapped_bytes"] or each["loan_used_bytes"]
                           for each in host.status()["containers"]), "a program is past its limit")


def strike(stage, episode, seed):
    began = time.monotonic()
    stage.note("---", episode.__name__)
    with contextlib.ExitStack() as undo:
        episode(Striker(stage, random.Random(seed), undo))
    stage.note("faults end", "")
    stage.await_recovery(episode.__name__)
    if episode in BEYOND_MODEL:
        stage.record.beyond_model.append((began, time.monotonic()))


def count_and_mend_losses(stage, device):
    """The status must own up to exactly the pages that fail, and writing them must mend them."""
    read_back = Traffic(device.uri, seed=0)
    read_back.sweep("read", pages_each=1)
    stage.note_account(device, PAGE * sum(not read.ok for read in read_back.requests))
    mending = Traffic(device.uri, seed=0)
    mending.sweep("write")
    mending.sweep("read")
    stage.record.requests[f"{device}, rewritten"] = mending.requests
    stage.note_account(device, 0)


def note_crashes(stage):
    record = stage.record
    record.logs = stage.cluster.logs() + "".join(
        f"--- device on {device.host}\n{device.log.read_text()}" for device in stage.devices)
    found = [line for line in record.logs.splitlines() if CRASH.search(line)]
    found += [f"{host}'s agent ended" for host in stage.hosts if not host.serving]
    found += [f"{device} ended" for device in stage.devices
              if device.process.poll() is not None]
    record.crashes += [(time.monotonic(), crash) for crash in found]


def run_trial(seed, episodes, chosen_programs, own_machine):
    """Returns the Record. The caller must be alone in a network namespace, and with any programs
    it must have reserved the machine's swap."""
    record = Record(time.monotonic())
    with contextlib.ExitStack() as cleanup:
        stage = Stage(cleanup, record, SLABS[seed // 2 % len(SLABS)], own_machine=own_machine,
                      local_loans=any(each in programs.OPTIONAL for each in chosen_programs))
        clients = [Client(device, f"{seed} {device.host}") for device in stage.devices]
        if chosen_programs:
            cleanup.callback(machine_swap.turn_off)
            start_programs(stage, seed, chosen_programs)
        for client in clients:
            client.wait_until_filled()
        watcher = cut_power_to_a_borrower(stage)

        for number, episode in enumerate(episodes):
            strike(stage, episode, f"{seed} {number}")
            if record.recoveries[-1].seconds == math.inf:
                break  # With protection not whole, no further fault is within the model.

        for loop in stage.loops:
            loop.stop()
        for device, client in zip(stage.devices, clients):
            record.requests[str(device)] = client.finish()
            count_and_mend_losses(stage, device)
        for loop in stage.loops:
            loop.join()
        note_crashes(stage)
        for device in stage.devices:
            device.kill()
        stage.await_release_of_all("exits and crashes")
        watcher.join()
    return record
