"""Holds one scenario's record against the promises. It reads only files, and never runs Spillway."""
import json
import math
import operator
from collections import Counter, defaultdict

import numpy

M, CELL, SIGBUS, EFAULT = 1 << 20, 16, 7, 14
RELATIONS = {
    "==": operator.eq,
    "!=": operator.ne,
    "in": lambda a, b: a in b,
    ">": lambda a, b: a is not None and a > b,
    "<=": lambda a, b: a is not None and a <= b,
}
SURVIVES = {
    "2": (1, 2),
    "3": (2, 2),
    "4+2": (2, 3),
}  # Any so many donors; or a rack, of at least so many.
# These forbid a loss within the model too, from when a scenario says that it tries them.
ON_TRIAL = {"B8", "F17", "F19", "F20", "M7", "M8", "M9", "G16", "X1", "X3", "X4", "X5"}
ON_TRIAL |= {"F21", "F22", "F23", "F24", "F25", "F26", "F27", "F29", "M11", "R1", "W1"}
SUMMED = "degraded_bytes", "lost_bytes", "pages_lost", "stored_bytes", "pages_damaged"
CUT_OFF = -2  # In place of an errno: the device was killed on purpose before it answered.


def combined(status, name, volumes):
    """A client's figures: a device's are its volume's, and a program's those of all the areas."""
    listed = [each for each in status["borrowers"] if each["name"] in volumes]
    if not listed or name in volumes:
        return next(iter(listed), {})
    container = next((each for each in status["containers"] if each["name"] == name), {})
    return {
        **container,
        "responsive": sum(each["responsive"] for each in listed) == len(volumes),
        "waiting_for_room": any(each["waiting_for_room"] for each in listed),
        "pages_out": container.get("paged_out_bytes", 0) // 4096,
        **{key: sum(each[key] for each in listed) for key in SUMMED},
    }


class Record:
    def __init__(self, folder):
        lines = lambda path: path.read_text(errors="replace").splitlines()
        self.name = folder.name
        self.events = sorted(map(json.loads, lines(folder / "events")), key=lambda e: e["t"])
        self.requests = {path.stem: lines(path) for path in folder.glob("*.nbd")}
        self.outputs = {
            path.stem: [json.loads(line) for line in lines(path)] for path in folder.glob("*.out")
        }
        self.reports = {
            path.stem: json.loads(path.read_text() or "{}") for path in folder.glob("*.report")
        }
        self.logs = {path.stem: lines(path) for path in folder.glob("*.log")}

    def of(self, *kinds, **fields):
        return [
            e
            for e in self.events
            if e["e"] in kinds and all(e.get(k) == v for k, v in fields.items())
        ]


class Verdicts:
    def __init__(self):
        self.checks, self.breaches, self.scenario = Counter(), defaultdict(list), None

    def add(self, promises, held, breach="", count=1):
        for promise in promises:
            self.checks[promise] += count
            if not held:
                self.breaches[promise].append((self.scenario, breach))


def in_force(record, borrower, figures):
    """From each time on, the promises that forbid this volume to lose a page. Once lapsed, a promise stays so
    until the volume is whole again, and has lost nothing.

    Faults add up until a status that was asked for after them has said that the volume is whole.
    Where hosts have zones, a zone takes the place of a rack.
    """
    racks = {e["host"]: e["settings"].get("zone", e["rack"]) for e in record.of("host")}
    (most, racks_needed), name = SURVIVES[borrower["protection"]], borrower["name"]
    allowed, tried = {"B1", "B4", "B6", "F1", "F2", "F9", "M2", "M4", "S1", "S3"}, {"B1"}
    allowed |= ON_TRIAL
    at_first = set(allowed)
    lost, reclaimed, drained, last_fault = set(), set(), set(), 0
    wholes = [
        {"e": "whole", "t": status["done"], "asked": status["t"], "figures": own}
        for status, own in figures
        if own["responsive"] and not own["degraded_bytes"]
    ]
    timeline = [(0, {"B1"})]
    for e in sorted(
        record.of(
            "loss",
            "reclaim",
            "raw reclaim",
            "drain",
            "offer",
            "fault",
            "over",
            "storm",
            "full",
            "missed",
            "let go",
            "rewritten",
            "trying",
        )
        + wholes,
        key=lambda e: e["t"],
    ):
        kind, hosts = e["e"], set()
        if e["t"] < borrower["t"] and kind != "trying":
            continue
        if kind == "whole" and e["asked"] > last_fault:
            lost, reclaimed = set(), set()
            # A program may yet touch a page whose read has failed, though the volume has let it go.
            poisoned = "size" not in borrower and e["figures"]["pages_lost"]
            if not e["figures"]["lost_bytes"] and not poisoned:
                allowed = set(at_first)
        elif kind == "let go" and e["name"] == name:
            return timeline + [(e["t"], {"G8"})]
        elif kind == "rewritten" and name in e["names"]:
            return timeline + [(e["t"], {"F4"})]
        elif kind == "trying":
            tried.add(e["promise"])
        elif kind == "drain" and not e["status"]:
            drained.add(e["host"])
        elif kind == "offer":
            drained.discard(e["host"])
        elif kind == "fault" and e["kind"] not in ("loss", "crowded cores"):
            tried.add("F1")
        elif kind in ("reclaim", "raw reclaim") and e["host"] != borrower["host"]:
            reclaimed.add(e["host"])
            tried.add("F9")
            last_fault = max(last_fault, e["t"] + e["seconds"])
        elif kind == "loss":
            tried |= {"M2"} if drained & set(e["hosts"]) else set()
            hosts = set(e["hosts"]) - drained - {borrower["host"]}
        tried |= {"storm": {"S1"}, "full": {"B4"}, "missed": {"M4"}}.get(kind, set())
        if hosts:
            lost |= hosts
            last_fault = max(last_fault, e["done"])
            tried |= {"F2", "B6"} | (
                {"S3"} if len(lost) > 1 and len({racks[h] for h in lost}) == 1 else set()
            )
            allowed -= {"F1"} | ({"B6"} if len(lost) > 1 else set())
            if len(lost) > most and not (
                len({racks[h] for h in lost}) == 1 and borrower["racks"] >= racks_needed
            ):
                allowed -= {"F2", "F9", "S3", "M2", "M4", "B4", "S1"} | ON_TRIAL
        if len(lost | reclaimed) > 1:
            allowed.discard("B1")
        timeline.append((e["t"], allowed & tried))
    return timeline


def until_next_fault(record, events):
    faults, finish = [e["t"] for e in record.of("fault")], record.events[-1]["t"]
    return [(e["t"], min([t for t in faults if t > e["t"]] + [finish])) for e in events]


class Client:
    """What is common to devices and programs."""

    def __init__(self, record, verdicts, borrower, figures, calms):
        self.record, self.verdicts, self.borrower, self.name = (
            record,
            verdicts,
            borrower,
            borrower["name"],
        )
        self.timeline = in_force(record, borrower, figures)
        # A fault that a scenario leaves in force for good excuses no stall of the last sweep.
        self.calms = calms + until_next_fault(record, record.of("last sweep", name=self.name))
        self.times = numpy.array([t for t, _ in self.timeline])
        self.end = next(iter(record.of("end", name=self.name)), None)
        self.label = f"{self.name} ({borrower['protection']})"
        self.shows_loss = any(own["lost_bytes"] for _, own in figures)
        for status, own in figures:
            if own["lost_bytes"]:
                verdicts.add(self.promises(status["done"]), False, f"{self.label} shows lost_bytes")

    def promises(self, t):
        return self.timeline[self.times.searchsorted(t, "right") - 1][1]

    def waited(self, began, ended):
        if ended - began > 10:
            stuck = max((min(ended, to) - max(began, since) for since, to in self.calms), default=0)
            self.verdicts.add(
                ["F5"], stuck <= 10, f"{self.label} is stuck for {stuck:.0f} s with no fault"
            )


class DeviceClient(Client):
    steady_by = ["B2"]

    def lines(self):
        return self.record.requests.get(self.name, [])

    def judge(self):
        """A write W is stale at a cell if another took effect there that began after W was answered.

        Time is the line number. `floor` has, for each cell, when the latest such write began, and
        `zeroed` when the last trim was answered.
        """
        self.judge_steadiness()
        floor = numpy.zeros(self.borrower["size"] // CELL, numpy.int32)
        zeroed, writes, pending, errors = floor.copy(), {}, {}, []
        for line, text in enumerate(self.lines(), 1):
            sign, number, t, *rest = text.split()
            number, t = int(number), float(t)
            if sign == "!":
                self.verdicts.add(
                    ["F14"], bool(self.record.of("death", name=self.name)), f"{self.label} hangs up"
                )
            elif sign == ">":
                cells = slice(int(rest[1]) // CELL, (int(rest[1]) + int(rest[2])) // CELL)
                pending[number] = (
                    rest[0],
                    cells,
                    line,
                    t,
                    floor[cells].copy() if rest[0] == "R" else None,
                )
                if rest[0] == "W":
                    writes[number] = [line, math.inf, cells]
            else:
                kind, cells, began, sent, floor_then = pending.pop(number)
                self.waited(sent, t)
                error = int(rest[0])
                if error != CUT_OFF:
                    errors += [t] if error else []
                    self.verdicts.add(
                        self.promises(t), not error, f"{self.label} answers errno {error}"
                    )
                if kind == "W":
                    writes[number][1] = line
                elif kind == "T":
                    zeroed[cells] = line
                if kind != "R" and not error:
                    numpy.maximum(floor[cells], began, out=floor[cells])
                elif not error:
                    wrong = self.wrong(
                        rest[1:], cells.start, floor_then, floor, zeroed, writes, pending
                    )
                    self.verdicts.add(
                        {"B2"} | self.promises(t) & ON_TRIAL,
                        not wrong,
                        f"{self.label} reads {wrong} in line {line}",
                    )
        for _, _, _, sent, _ in pending.values() if self.end else ():
            self.verdicts.add(
                self.promises(sent) | {"F5"}, False, f"{self.label} never answers a request"
            )
        for swept in self.record.of("swept", name=self.name):
            if any(swept["t"] - 1 < t < swept["t"] for t in errors):
                self.verdicts.add(
                    ["F6"],
                    swept["lost_bytes"] > 0,
                    f"{self.label} fails reads but shows no lost_bytes",
                )
        if self.end:
            self.verdicts.add(
                ["F14"], self.end["status"] is None, f"{self.label} ends with {self.end['status']}"
            )

    def judge_steadiness(self):
        """Of writes that overlap, or were cut off, the first read settles which has happened.

        So a read must not get a write that had ended before an earlier read got another. `seen` has
        what the last read of each cell got, and `seen_at` when that read began.
        """
        lines = [text.split() for text in self.lines()]
        ends = {int(words[1]): at for at, words in enumerate(lines) if words[0] == "<"}
        seen, seen_at, trim_ends = numpy.zeros((3, self.borrower["size"] // CELL), numpy.int64)
        reads = {}
        for at, (sign, number, _, *rest) in enumerate(lines):
            if sign == ">":
                cells = slice(int(rest[1]) // CELL, (int(rest[1]) + int(rest[2])) // CELL)
                if rest[0] == "T":
                    trim_ends[cells] = trim_ends[cells].clip(ends.get(int(number), len(lines)))
                elif rest[0] == "R":
                    reads[number] = cells, at, seen[cells].copy(), seen_at[cells].copy()
            elif number in reads and rest[0] == "0":
                cells, began, earlier, earlier_at = reads.pop(number)
                counts, writers = numpy.array([run.split(":") for run in rest[1:]], numpy.int64).T
                got = writers.repeat(counts)
                ended = numpy.repeat([ends.get(each, len(lines)) for each in writers], counts)
                ended = numpy.where(got == 0, trim_ends[cells], ended)
                self.verdicts.add(
                    self.steady_by,
                    not ((got != earlier) & (ended < earlier_at)).any(),
                    f"{self.label} reads other bytes than before, with no write between, in line {at}",
                )
                seen[cells], seen_at[cells] = got, began

    @staticmethod
    def wrong(runs, first, floor_then, floor, zeroed, writes, pending):
        at = first
        for run in runs:
            count, writer = map(int, run.split(":"))
            cells, then = slice(at, at + count), floor_then[at - first : at - first + count]
            if writer == 0:
                stale = zeroed[cells] < then
                for kind, trim, *_ in pending.values():
                    if kind == "T":
                        stale[max(trim.start - at, 0) : max(trim.stop - at, 0)] = False
                if stale.any():
                    return "zeros"
            elif (
                writer not in writes
                or not writes[writer][2].start <= at <= writes[writer][2].stop - count
            ):
                return "foreign bytes"
            elif writes[writer][1] < then.max():
                return "a stale write"
            else:
                numpy.maximum(floor[cells], writes[writer][0], out=floor[cells])
            at += count
        return None


class RevivedDeviceClient(DeviceClient):
    """A device whose record has a line `x 0 TIME` after each kill, once its clients have gone."""

    steady_by = ["B2", "R1"]

    def lines(self):
        """The record, with an answer for each request that a kill cut off, and without its hangups."""
        lines, pending, hangups = [], set(), []
        for text in super().lines():
            sign, number, t = text.split()[:3]
            if sign == "x":
                lines += [early for early in hangups if float(early.split()[2]) < float(t)]
                lines += [f"< {each} {t} {CUT_OFF}" for each in sorted(pending)]
                pending, hangups = set(), []
            elif sign == "!":
                hangups.append(text)
            else:
                pending ^= {number}
                lines.append(text)
        return lines + hangups


class ProgramClient(Client):
    def judge(self):
        add, own, label = self.verdicts.add, {self.borrower["promise"]}, self.label
        events, report = self.record.outputs[self.name], self.record.reports.get(self.name, {})
        last, failed = {}, False
        for e in events:
            promises = self.promises(e["t"])
            if e["e"] == "checked":
                before = last.get(e["worker"], {"t": e["t"], "pages": 0})
                self.waited(before["t"], e["t"])
                if report.get("paged_in_bytes", 1):
                    add(promises | own | {"B2", "B7"}, True, count=e["pages"] - before["pages"])
                last[e["worker"]] = e
            elif e["e"] == "wrong":
                add(
                    {"B2"} | own | promises & ON_TRIAL,
                    False,
                    f"{label} reads {e['got']} for {e['want']} in {e['doing']}",
                )
            elif (
                e["e"] == "signal"
                and e["number"] == SIGBUS
                or e.get("errno") == EFAULT
                and self.shows_loss
            ):
                add(
                    promises and promises | own,
                    False,
                    f"{label} gets {'EFAULT' if 'errno' in e else 'SIGBUS'} in {e['doing']}",
                )
                if report and "errno" not in e:
                    add(
                        ["G12"],
                        self.shows_loss,
                        f"{label} got SIGBUS, but no status shows a loss",
                    )
            elif e["e"] in ("signal", "refused"):
                what = (
                    f"errno {e['errno']} from {e['call']}"
                    if "errno" in e
                    else f"signal {e['number']}"
                )
                paused = any(f["t"] < e["t"] for f in self.record.of("fault", who=self.name))
                add(
                    own | {"B7"},
                    False,
                    f"{label} gets {what} in {e['doing']}"
                    + (", its `run` having been paused" if paused else ""),
                )
            failed |= e["e"] in ("wrong", "signal", "refused")
        if not self.end:
            return
        status = self.end["status"]
        if not failed and status in (-SIGBUS, 128 + SIGBUS):
            promises = self.promises(self.end["t"])
            add(promises and promises | own, False, f"{label} dies of SIGBUS")
            if report:
                add(["G12"], self.shows_loss, f"{label} died of SIGBUS, but no status shows a loss")
        elif not failed:
            why = next(
                (
                    line.split(": ", 1)[-1]
                    for line in self.record.logs[self.name]
                    if "killing" in line
                ),
                "",
            )
            add(
                own | {"B7"} | ({"F5"} if status is None else set()),
                status == 0,
                f"{label} hangs" if status is None else f"{label} ends with {status}. {why[:120]}",
            )
        if report and not failed:  # A page that was given up, though nobody came to touch it.
            add(self.promises(self.end["t"]), not self.shows_loss, f"{label} has lost pages")
        if report and status is not None:
            add(
                ["G12"],
                report["exit_status"] == (128 - status if status < 0 else status),
                f"{label} ended with {status}, not as reported",
            )
        limit = max(
            [self.borrower["limit"]] + [e["bytes"] for e in self.record.of("limit", name=self.name)]
        )
        if self.end["peak"] and not self.record.of("loans"):
            add(
                ["G6"],
                self.end["peak"] <= limit + 8 * M,
                f"{label} had {self.end['peak'] / M:.0f} MiB resident",
            )


def judge_reclaims(record, add):
    for e in record.of("reclaim"):
        before, after = e["before"], e["after"]
        if not before["lent_bytes"] + before["local_lent_bytes"]:
            continue
        left = (
            after["lent_bytes"] + after["local_lent_bytes"]
            if e["all"]
            else after["lent_bytes"] - after["offer_bytes"]
        )
        had, has = (each["lent_bytes"] + each["local_lent_bytes"] for each in (before, after))
        # Slabs that were leased or unparked between the two looks hide as much of what was freed.
        granted = after.get("leases_granted", 0) - before.get("leases_granted", 0)
        unparked = max(0, before.get("parked_bytes", 0) - after.get("parked_bytes", 0))
        freed = had - has + granted * after.get("slab_bytes", 0) + unparked
        left = max(left, min(e.get("asked", 1) - freed, has) if not e["all"] else 0)
        add(
            ["B3"]
            + ["L2"] * bool(before["local_lent_bytes"])
            + ["S1"] * (before["volumes"] >= 500),
            e["seconds"] <= 2 and not e["status"] and left <= 0,
            f"{e['host']} takes {e['seconds']:.2f} s and is {max(left, 0) // M} MiB short, at load {e['load']:.0f}: {e['said'].strip()[:120]}",
        )
        add(
            ["F10"],
            e["resident"] <= after["lent_bytes"] + 64 * M,
            f"{e['host']} still has {e['resident'] // M} MiB resident",
        )


def judge_lending_after_reclaims(record, add):
    """Until a host is told to lend again, it lends no more than it has shown as its offer."""
    most, since = {}, {}
    for e in record.of("reclaim", "offer", "status"):
        host = e["host"]
        if e["e"] == "offer" or e["e"] == "reclaim" and e["status"]:
            since.pop(host, None)
        elif e["e"] == "reclaim":
            most[host], since[host] = e["after"]["offer_bytes"], e["t"] + e["seconds"]
        elif e["t"] >= since.get(host, math.inf):
            most[host] = max(most[host], e["offer_bytes"])
            add(["B3", "F13"], e["lent_bytes"] <= most[host], f"{host} lends again after a reclaim")


def judge_counted_reclaims(record, add):
    """Also of reclaims that nobody has ordered: 2 s later, what is lent past the offer is overdue."""
    usual = {e["host"]: e["settings"].get("lend", 0) for e in record.of("host")}
    counted, ended, lowered, most, since = Counter(), {}, set(), {}, {}
    for e in record.of("status", "offer", "fault", "raw reclaim"):
        host = e.get("host") or e.get("who")
        if host not in usual:
            continue
        if e["e"] == "raw reclaim":
            ended[host] = e["done"]
        elif e["e"] == "offer" or e.get("kind") == "drain":  # Neither has a deadline.
            (lowered.add if e.get("bytes", -1) < usual[host] else lowered.discard)(host)
            since.pop(host, None)
        elif e.get("kind") == "pause":
            since.pop(host, None)
        elif e["e"] == "status":
            if e["reclaims"] > counted[host] and host not in lowered:
                most[host], since[host] = 0, ended.pop(host, e["done"] + 2)
            counted[host], most[host] = e["reclaims"], max(most.get(host, 0), e["offer_bytes"])
            if e["t"] >= since.get(host, math.inf):
                add(
                    ["B3", "F13"],
                    e["lent_bytes"] <= most[host] + e["overdue_bytes"],
                    f"{host} lends past its offer after a reclaim",
                )


def times_without_faults(record):
    """Each lasts from a calm, or from when all faults since have ended, until the next fault."""
    changes = [(e["t"], e["e"], (e.get("kind"), e.get("who"))) for e in record.of("calm", "fault", "over")]
    for e in record.of("reclaim", "raw reclaim"):
        changes.append((e["done"], "over", ("reclaim", e["host"])))
    changes += [(e["t"], "over", ("drain", e["host"])) for e in record.of("drain", status=0)]
    for e in record.of("loss"):
        changes += [(e["t"], "fault", ("away", host)) for host in e["hosts"]]
        changes.append((e["done"], "over", ("loss", None)))
    changes += [(e["t"], "over", ("away", e["host"])) for e in record.of("status")]
    times, under_way, since = [], Counter(), None
    for t, change, fault in sorted(changes, key=operator.itemgetter(0)):
        if change == "fault":
            under_way[fault] += 1
            times += [] if since is None else [(since, t)]
            since = None
        elif change == "calm" or fault in under_way:
            under_way = Counter() if change == "calm" else under_way - Counter([fault])
            since = t if since is None and not under_way else since
    return times + ([] if since is None else [(since, record.events[-1]["t"])])


def judge_statuses(record, add):
    settings = {e["host"]: e["settings"] for e in record.of("host")}
    homes = {name: e["host"] for e in record.of("borrower") for name in e["volumes"]}
    unsound = {e["who"] for e in record.of("fault") if e["kind"] in ("slow disk", "broken disk")}
    offers, held = Counter(), defaultdict(set)
    # No donor knows a container by name. `freed_programs` weighs the areas instead.
    nameless = {e["name"] for e in record.of("borrower")} - set(homes)
    deaths = {e["name"]: e for e in record.of("death") if e["name"] not in nameless}
    for e in record.of("status", "offer"):
        host = e["host"]
        if e["e"] == "offer":
            offers[host] = max(offers[host], e["bytes"])
            continue
        own = settings[host]
        add(["F13"], e["lent_bytes"] <= offers[host], f"{host} lends more than it ever offered")
        add(
            ["F13"],
            all(homes.get(t["name"]) != host for t in e["tenants"]),
            f"{host} lends to its own borrower",
        )
        add(
            ["F13"],
            all(b["disk_bytes"] <= own.get("disk_limit", math.inf) for b in e["borrowers"]),
            f"{host} is past disk_limit",
        )
        if e["reclaims"]:
            add(["F9"], not e["dropped_bytes"], f"{host} has dropped slabs")
        if e["reclaims"] and not (own.get("park_limit") == 0 or own.get("unsaved_limit")):
            # Also of the reclaims that nobody has ordered, and so nobody has timed.
            add(["B3"], not e["late_reclaims"], f"{host} counts a late reclaim")
        if "lend_locally" in own:
            add(
                ["L1"], e["local_lent_bytes"] <= own["lend_locally"], f"{host} is past lend_locally"
            )
        tenants = {t["name"]: t for t in e["tenants"]}
        held[host] |= set(tenants)
        for name in deaths if held[host] else ():
            if e["t"] > deaths[name]["t"] + 30:
                lent, parked = (
                    tenants.get(name, {}).get(key, 0) / M for key in ("lent_bytes", "parked_bytes")
                )
                disk = (
                    "failed"
                    if host in unsound
                    else "no"
                    if own.get("park_limit") == 0
                    else "a sound"
                )
                add(
                    ["B5"],
                    not lent + parked,
                    f"{deaths[name]['how']}: a donor with {disk} disk keeps {lent:g} MiB in memory and {parked:g} on disk",
                )


def judge(record, verdicts):
    verdicts.scenario, add = record.name, verdicts.add
    calms = until_next_fault(record, record.of("calm"))
    faultless = times_without_faults(record)
    figures, statuses = defaultdict(list), record.of("status")
    for status in statuses:
        for own in status["borrowers"]:
            figures[own["name"]].append((status, own))
    revived = {e["name"] for e in record.of("revival")}
    for borrower in record.of("borrower"):
        name, volumes = borrower["name"], borrower["volumes"]
        if name not in volumes:
            figures[name] = [(s, own) for s in statuses if (own := combined(s, name, volumes))]
        kind = DeviceClient if "size" in borrower else ProgramClient
        client = (RevivedDeviceClient if name in revived else kind)(
            record, verdicts, borrower, figures[name], faultless
        )
        client.judge()
        for since, to in calms[1:]:
            seen = [
                (s["t"] - since, own["degraded_bytes"])
                for s, own in figures[name]
                if since < s["t"] < to
            ]
            if seen and client.promises(since):
                first = next((t for t, degraded in seen if not degraded), seen[-1][0])
                add(["F5"], first <= 30, f"{client.label} is still degraded after {first:.0f} s")
    judge_reclaims(record, add)
    judge_lending_after_reclaims(record, add)
    judge_counted_reclaims(record, add)
    judge_statuses(record, add)
    for e in record.of("drain", status=0):
        add(["M1"], not e["holds"], f"{e['host']} holds {e['holds']} bytes after its drain")
    for e in record.of("agent"):
        add(["F14"], e["status"] is None, f"the agent of {e['host']} ends with {e['status']}")
    servers = {own["pid"] for _, own in figures["swap-0"] if own["responsive"]}
    if servers:
        add(["F14"], len(servers) <= 1 + len(record.of("swap off")), "a swap server has died")
    for e in record.of("saw"):
        add(
            [e["promise"]],
            RELATIONS[e["relation"]](e["got"], e["want"]),
            f"{e['what']}: {e['got']!r}, which should be {e['relation']} {e['want']!r}",
        )
