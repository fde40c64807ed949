"""This machine's borrowers: one recorded device and one checked program, each after the last."""

import contextlib
import gzip
import pickle
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import nbd

from audit import programs
from audit.checker import failed_requests, wrong_reads
from audit.client import Traffic
from bench.catalog import WORKLOADS
from harness import MIB, Device
from harness.container import Container
from harness.program import CRASH

PROTECTIONS = ("2", "2", "3", "4+2")
SELF_CHECKING = (programs.puppet, programs.model, programs.pointers, programs.bare_forks)
REAL_PROGRAMS = (*programs.REAL_PROGRAMS, "strings")
DEVICE_SIZE = 128 * MIB
DEVICE_SECONDS = (45, 150)
REQUESTS_PER_SECOND = 400
PERCENT = 15
OVERRUN = 1.2
PATIENCE_SECONDS = 600
EXAMPLES = 10


def draw_program(draws):
    """Its name and its Job."""
    if draws.random() < 0.5:
        program = draws.choice(SELF_CHECKING)
        return program.__name__, program(draws.getrandbits(30))
    name = draws.choice(REAL_PROGRAMS)
    command = WORKLOADS[name].command(1, PERCENT)
    unlimited = programs.reference(*command)
    return name, programs.Job(command, "", unlimited.limit(OVERRUN), unlimited.output)


def note_refusal(book, began, last_words):
    book.note("refusal", began=began, last_words=last_words)
    time.sleep(1)


def run_program(book, draws):
    name, (command, script, limit, expected) = draw_program(draws)
    began = book.now()
    with Container(book.host(), limit, command) as container:
        status, output, report = None, "", {}
        with contextlib.suppress(subprocess.TimeoutExpired):
            output, _ = container.process.communicate(script, PATIENCE_SECONDS)
            status, report = container.process.returncode, container.report()
        log = container.log()
    if "Start one with" in log and not output:
        return note_refusal(book, began, log)
    if status == 0 and expected not in (None, output):
        status, log = 1, log + f"wrong data: {output!r} instead of {expected!r}"
    book.keep_log(f"{name}, from {began:.0f}", log)
    book.note("run", name=name, command=" ".join(map(str, command)),
              began=began, status=status, last_words=output[-100:] + log[-1500:] if status else "",
              paged_in=report.get("paged_in_bytes") or 0,
              paged_out=report.get("paged_out_bytes") or 0)


def exercise(device, draws, seconds):
    traffic = Traffic(device.uri, draws.random(), REQUESTS_PER_SECOND)
    end = time.monotonic() + seconds
    with contextlib.suppress(TimeoutError, nbd.Error):  # The record shows it.
        traffic.sweep("write")
        traffic.send_until(lambda: time.monotonic() > end)
        traffic.sweep("read")
    return traffic.requests


def run_device(book, draws):
    """The requests are judged here, and kept only as evidence: they are too many to collect."""
    protection, began = draws.choice(PROTECTIONS), book.now()
    device = Device(book.host(), DEVICE_SIZE, protection)
    try:
        with device:
            requests = exercise(device, draws, draws.uniform(*DEVICE_SECONDS))
            crashed = device.process.poll() is not None
            device.kill()
    except RuntimeError as refusal:
        if "Start one with" not in str(refusal):
            raise
        return note_refusal(book, began, str(refusal))
    name, log = f"device-{device.process.pid}", device.log.read_text()
    book.keep_log(f"{name}, {protection}, from {began:.0f}", log)
    found = [*wrong_reads(name, requests), *failed_requests(name, requests)]
    if crashed or CRASH.search(log):
        found.insert(0, (time.monotonic(), "P6", f"{name} crashed: {log[-500:]}"))
    if found:
        (book.directory / f"{name}.pickle.gz").write_bytes(gzip.compress(pickle.dumps(requests)))
    book.note("device", name=name, protection=protection, began=began, requests=len(requests),
              pages=sum(len(each.values) for each in requests if each.kind == "read" and each.ok),
              longest=max((each.answered - each.sent for each in requests if each.ok), default=0),
              violations=[(book.epoch + when, *rest) for when, *rest in found[:EXAMPLES]])


def load(book, options):
    def repeat(action):
        draws = random.Random(f"{options.seed} {book.directory.name} {action.__name__}")
        try:
            while book.now() < options.until:
                action(book, draws)
        except Exception as error:
            book.note("load failed", error=repr(error))
            raise

    with ThreadPoolExecutor() as pool:
        list(pool.map(repeat, (run_device, run_program)))
    book.note("load ended")
