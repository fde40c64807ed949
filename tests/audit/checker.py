"""Holds a Record against the promises. It knows nothing of how Spillway works."""

import collections
import math
import signal
from typing import NamedTuple

from harness import MIB

from .record import GARBAGE, ZEROS
from .stage import AGENT_OVERHEAD

RECLAIM_SECONDS = 2
RELEASE_SECONDS = 30
RECOVERY_SECONDS = 30
RUN_SECONDS = 180
STATUS_OF_A_BUS_ERROR = (128 + signal.SIGBUS, -signal.SIGBUS)


class Violation(NamedTuple):
    time: float
    promise: str
    evidence: str


class Register:
    """Which values one page may show, given requests that overlap in time.

    A value is stale once a write that was sent after its own was answered is known to have taken
    effect: because that one was answered too, or because a read has returned it.
    """

    def __init__(self):
        self.answered = {ZEROS: -math.inf}  # For each value sent so far, its latest answer.
        self.horizon = -math.inf  # When the newest write known to have taken effect was sent.
        self.sent = {}

    def send(self, value, request):
        answered = request.answered if request.ok else math.inf
        self.answered[value] = max(answered, self.answered.get(value, answered))
        if value != ZEROS:  # Zeros don't say which trim made them.
            self.sent[value] = request.sent

    def advance(self, sent):
        self.horizon = max(self.horizon, sent)

    def fault_in(self, value, horizon):
        """What is wrong with reading `value`, in a read that was sent at `horizon`."""
        if value == GARBAGE or value not in self.answered:
            return "bytes that nobody wrote there"
        if self.answered[value] < horizon:
            return "zeros" if value == ZEROS else f"write {value}, which had been replaced"
        self.advance(self.sent.get(value, -math.inf))
        return None


def wrong_reads(device, requests):
    registers = collections.defaultdict(Register)
    horizons = {}
    events = [(request.sent, False, number) for number, request in enumerate(requests)]
    events += [(request.answered, True, number) for number, request in enumerate(requests)
               if request.ok]
    for time, is_answer, number in sorted(events):
        request = requests[number]
        pages = list(enumerate(request.values, request.first_page))
        if request.kind != "read":
            for page, value in pages:
                if is_answer:
                    registers[page].advance(request.sent)
                else:
                    registers[page].send(value, request)
        elif not is_answer:
            horizons[number] = [registers[page].horizon for page, _ in pages]
        else:
            for (page, value), horizon in zip(pages, horizons.pop(number)):
                if fault := registers[page].fault_in(value, horizon):
                    yield Violation(time, "P2", f"page {page} of {device} read as {fault}")


def may_be_lost(beyond_model, written, read):
    """Whether data had to live through faults beyond the model, between those two times."""
    return any(written < ended and began <= read for began, ended in beyond_model)


def failed_requests(device, requests, beyond_model=()):
    written = collections.defaultdict(lambda: -math.inf)  # By page: its latest acknowledged write.
    in_order = sorted(requests, key=lambda one: one.sent if one.kind == "read" else one.answered)
    for request in in_order:
        pages = range(request.first_page, request.first_page + len(request.values))
        what = f"a {request.kind} at page {request.first_page} of {device}"
        if request.ok:
            if request.kind != "read":
                written.update((page, max(written[page], request.sent)) for page in pages)
        elif request.answered == math.inf:
            yield Violation(request.sent, "P6", f"{what} was never answered")
        elif request.kind != "read":
            yield Violation(request.answered, "P4", f"{what} failed")
        elif not may_be_lost(beyond_model, min(written[page] for page in pages), request.answered):
            yield Violation(request.answered, "P1", f"{what} failed")


def false_accounts(record):
    for device, time, unreadable, lost in record.accounts:
        if lost != unreadable:
            yield Violation(time, "P2", f"{device} shows {lost} bytes lost, and {unreadable} are")


def failed_runs(record):
    for run in (run for run in record.runs if run.status != 0):
        evidence = f"`{run.command}` ended with {run.status}: {run.last_words[-1500:]}"
        if "wrong data" in run.last_words:
            yield Violation(run.ended, "P2", evidence)
        elif run.status not in STATUS_OF_A_BUS_ERROR:
            yield Violation(run.ended, "P6", evidence)
        elif not may_be_lost(record.beyond_model, run.began, run.ended):
            yield Violation(run.ended, "P1", evidence)


def wrongful_refusals(record):
    for host, began, ended, last_words in record.refusals:
        if not any(outage.host == host and outage.began < ended and began < outage.ended
                   for outage in record.outages):
            yield Violation(ended, "P6", f"{host}'s agent was up, and yet: {last_words[-1500:]}")


def late_runs(record):
    for run in record.runs:
        if (seconds := run.ended - run.began) > RUN_SECONDS:
            yield Violation(run.ended, "P6", f"`{run.command}` took {seconds:.0f} s")


def missed_deadlines(record):
    for host, began, seconds, kept in record.reclaims:
        if seconds > RECLAIM_SECONDS or kept > AGENT_OVERHEAD:
            yield Violation(began, "P3", f"{host} took {seconds:.2f} s and kept {kept // MIB} MiB")
    for cause, began, seconds in record.releases:
        if seconds > RELEASE_SECONDS:
            yield Violation(began, "P5", f"freeing slabs after {cause} took {seconds:.0f} s")
    for episode, began, seconds, lost in record.recoveries:
        if seconds > RECOVERY_SECONDS:
            yield Violation(began, "P6", f"protection after {episode} took {seconds:.0f} s")
        if lost and not may_be_lost(record.beyond_model, record.began, began):
            yield Violation(began, "P1", f"status shows {lost} bytes lost after {episode}")


def violations(record):
    found = [Violation(time, "P6", crash) for time, crash in record.crashes]
    for device, requests in record.requests.items():
        found += wrong_reads(device, requests)
        found += failed_requests(device, requests, record.beyond_model)
    for check in (failed_runs, wrongful_refusals, late_runs, false_accounts, missed_deadlines):
        found += check(record)
    return sorted(found)
