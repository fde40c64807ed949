"""Holds the logbooks of all machines against the promises, with the audit's own limits."""

import bisect
import collections
import json
import math
import signal
from typing import NamedTuple

from audit.checker import (RECOVERY_SECONDS, RELEASE_SECONDS, Violation, failed_runs,
                           missed_deadlines, wrongful_refusals)
from audit.record import Outage, Reclaim, Record, Refusal, Run
from harness import GIB, MIB

from .logbook import read_events
from .serve import SAMPLE_SECONDS

EXAMPLES_PER_PROMISE = 15
SILENCES = ("pause", "cut_off", "deafen", "lose_packets", "partition", "slow_link", "power")
LOSSES = ("power", "kill_agent", "reclaim")
DEGRADING = SILENCES + LOSSES


class Fault(NamedTuple):
    name: str
    began: float
    ended: float


class Machine:
    def __init__(self, directory, outside):
        self.name = directory.name
        self.events = collections.defaultdict(list)
        for event in read_events(directory):
            self.events[event["kind"]].append(event)
        self.faults = [Fault(each["fault"], each["time"], each["time"] + each["seconds"])
                       for each in self.events["fault"]]
        self.faults += [Fault(each["fault"], each["began"], each["ended"])
                        for each in outside if self.name in each["hosts"]]


def calm_since(faults, time, names):
    """When the last fault with one of these names ended, of those that had begun by `time`."""
    return max((fault.ended for fault in faults if fault.began <= time and fault.name in names),
               default=-math.inf)


def outages(machine):
    """From the last answer of each agent until the first of the next."""
    asked = [status["asked"] for status in machine.events["status"]]
    for start in (agent["time"] for agent in machine.events["agent"]):
        yield Outage(machine.name, max((time for time in asked if time < start), default=0), start)


def swap_violations(machine):
    """No donor knows a container, so P5 weighs what its host's areas store."""
    samples = [(status["time"], status["swap"]) for status in machine.events["status"]
               if "swap" in status]
    times = [time for time, _ in samples]
    for last, time in enumerate(times):
        since = time - RELEASE_SECONDS
        if since < max(times[0], calm_since(machine.faults, time, SILENCES)):
            continue
        window = [swap for _, swap in samples[bisect.bisect(times, since) - 1:last + 1]]
        dead = min(swap["stored"] for swap in window) - max(swap["needed"] for swap in window)
        if dead > 0:
            yield Violation(time, "P5", f"its swap still stores {dead / MIB:.1f} MiB for nobody")
    servers = {pid for _, swap in samples for pid in swap["servers"]}
    kills = sum(fault.name == "kill_swap_server" for fault in machine.faults)
    if len(servers) > len(machine.events["boot"]) + kills:
        yield Violation(times[-1], "P6", "a swap server has died by itself")


def own_violations(machine):
    """What one machine's borrowers and agent show."""
    events = machine.events
    record = Record(began=0)
    record.runs = [Run(run["command"], run["began"], run["time"], run["status"], run["last_words"])
                   for run in events["run"]]
    for each in events["reclaim"]:  # P3 counts from when the donor runs.
        began = max(each["began"], calm_since(machine.faults, each["time"], ("pause",)))
        seconds = each["seconds"] - (began - each["began"])
        record.reclaims.append(Reclaim("its agent", began, seconds, each["kept"]))
    record.outages = list(outages(machine))
    record.refusals = [Refusal(machine.name, each["began"], each["time"], each["last_words"])
                       for each in events["refusal"]]
    yield from failed_runs(record)
    yield from wrongful_refusals(record)
    yield from missed_deadlines(record)
    yield from swap_violations(machine)
    yield from (Violation(*found) for device in events["device"] for found in device["violations"])
    yield from (Violation(each["time"], "P6", each["error"]) for each in events["load failed"])
    yield from (Violation(each["time"], "P6", f"the agent ended with {each['status']}")
                for each in events["agent ended"] if each["status"] != -signal.SIGKILL)
    lost = {name: status["time"] for status in events["status"]
            for name, _, _, lost_bytes in status["volumes"] if lost_bytes}
    yield from (Violation(time, "P1", f"{name} shows lost bytes") for name, time in lost.items())


def harm_through_donors(machines):
    """For each tenant's name, the faults that struck a donor while it lent to that tenant."""
    harm = collections.defaultdict(set)
    for machine in machines:
        for fault in (fault for fault in machine.faults if fault.name in DEGRADING):
            for status in machine.events["status"]:
                if fault.began - 2 * SAMPLE_SECONDS <= status["time"] <= fault.ended:
                    for name in status["tenants"]:  # No repair may wait for a dead donor.
                        harm[name].add(fault._replace(ended=fault.began) if fault.name in LOSSES
                                       else fault)
    return harm


def spells(machine):
    """Yields a volume's name and the times of samples in a row at which it was not whole."""
    times = collections.defaultdict(list)
    for status in machine.events["status"]:
        ailing = {name for name, responsive, degraded, _ in status["volumes"]
                  if degraded or not responsive}
        for name in times.keys() - ailing:
            yield name, times.pop(name)
        for name in ailing:
            times[name].append(status["time"])
    yield from times.items()


def recoveries(machine, harm):
    """For each spell: how long it went on after the last fault on its host or its donors."""
    for name, times in spells(machine):
        faults = [*machine.faults, *harm[name]]
        seconds = max(time - max(times[0], calm_since(faults, time, DEGRADING)) for time in times)
        yield times[-1], seconds, f"{name} was degraded for {times[-1] - times[0]:.0f} s"


def sightings(machines):
    """For each volume, when its host last saw it. It lived until then, even while its agent was away."""
    return {name: status["time"] for machine in machines for status in machine.events["status"]
            for name, *_ in status["volumes"]}


def releases(machine, seen):
    """For each tenant: how long this donor lent it memory after its host had last seen it."""
    held = {}
    for status in machine.events["status"]:
        time = status["asked"]
        calm = calm_since(machine.faults, time, (*SILENCES, "fill_disk", "slow_disk"))
        for name in status["tenants"]:
            if name in seen:
                held[name] = max(held.get(name, (0, 0)), (time - max(seen[name], calm), time))
    return [(time, seconds, f"{name} still had memory") for name, (seconds, time) in held.items()]


def summary(machines, recovery, release):
    def every(kind):
        return [event for machine in machines for event in machine.events[kind]]

    def most(kind, key):
        return max((event[key] for event in every(kind)), default=0)

    def total(kind, key):
        return sum(event[key] for event in every(kind))

    faults = collections.Counter(fault.name for machine in machines for fault in machine.faults)
    spell = max((times[-1] - times[0] for machine in machines for _, times in spells(machine)),
                default=0)
    return "\n".join([
        f"{len(machines)} machines; faults, for each machine struck: {dict(faults)}",
        f"{len(every('device'))} devices, {total('device', 'requests')} requests, "
        f"{total('device', 'pages')} pages checked, longest {most('device', 'longest'):.1f} s",
        f"{len(every('run'))} programs, {total('run', 'paged_out') / GIB:.0f} GiB out, "
        f"{total('run', 'paged_in') / GIB:.0f} GiB in: "
        f"{dict(collections.Counter(run['name'] for run in every('run')))}",
        f"{len(every('reclaim'))} reclaims of up to {most('reclaim', 'lent') // MIB} MiB, longest "
        f"{most('reclaim', 'seconds'):.2f} s, most kept {most('reclaim', 'kept') / MIB:.1f} MiB",
        f"longest degraded {spell:.1f} s, of it in calm {recovery:.1f} s; "
        f"longest release {release:.1f} s"])


def check(directories, outside_file):
    """Prints the verdict, and returns whether it was good."""
    outside = json.loads(outside_file.read_text()) if outside_file else []
    machines = [Machine(directory, outside) for directory in directories]
    seen, harm = sightings(machines), harm_through_donors(machines)
    found, longest = [], {"P5": 0, "P6": 0}
    for machine in machines:
        own = list(own_violations(machine))
        for promise, limit, waits in (("P6", RECOVERY_SECONDS, recoveries(machine, harm)),
                                      ("P5", RELEASE_SECONDS, releases(machine, seen))):
            for time, seconds, what in waits:
                longest[promise] = max(longest[promise], seconds)
                if seconds > limit:
                    own.append(Violation(time, promise, f"{what}, {seconds:.0f} s into calm"))
        found += [(*violation, machine.name) for violation in own]
    print(summary(machines, longest["P6"], longest["P5"]))
    counts = collections.Counter()
    for time, promise, evidence, name in sorted(found):
        counts[promise] += 1
        if counts[promise] <= EXAMPLES_PER_PROMISE:
            print(f"{time:.0f} {name}: {promise} is broken: {evidence}")
    print(f"BROKEN: {dict(counts)}" if found else "no promise was broken")
    return not found
