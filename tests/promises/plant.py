"""Proves that the judge can fail: each error, planted in a sound record, must break its promise."""
import copy

from .judge import M, Record, Verdicts, judge


def requests(record):
    return max(record.requests.values(), key=len)


def answer_last_sweep(record, how):
    """Replaces the reply to the last sweep's first read, of pages that have been rewritten many times."""
    lines = requests(record)
    at = max(i for i, line in enumerate(lines) if line.endswith(f" R 0 {M // 4}")) + 1
    lines[at] = " ".join(lines[at].split()[:3] + [how])


def program_says(record, **event):
    events = next(iter(record.outputs.values()))
    events.append({"t": events[-1]["t"], "doing": "touch", **event})


def forget_a_write(record):
    """The very first write is acknowledged, and then a read that follows at once gets zeros."""
    requests(record)[2:2] = ["> 1 1.0 R 0 16", "< 1 1.0 0 1:0"]


def read_new_then_old(record):
    """While a write is under way, one read sees it, and a later one does not."""
    old = requests(record)[0].split()[1]
    requests(record)[2:2] = [
        "> 1 1.0 W 0 16",
        "> 2 1.0 R 0 16",
        "< 2 1.0 0 1:1",
        "> 3 1.0 R 0 16",
        f"< 3 1.0 0 1:{old}",
        "< 1 1.0 0",
    ]


def keep_dead_slabs(record):
    death = record.of("death")[0]
    status = next(
        e for e in record.of("status") if any(t["name"] == death["name"] for t in e["tenants"])
    )
    record.events.append({**status, "t": death["t"] + 31})


def never_repair(record):
    status = copy.deepcopy(record.of("status", host="host0")[-1])
    status["borrowers"][0]["degraded_bytes"] = M
    t = record.events[-1]["t"]
    record.events += [
        {"e": "calm", "t": t + 1},
        {**status, "t": t + 33},
        {"e": "finished", "t": t + 34},
    ]


def first_report(record):
    return next(iter(record.reports.values()))


def a_status(record, host):
    return record.of("status", host=host)[-1]


def bring_back_trimmed_bytes(record):
    """The very first write is trimmed, and a read that follows gets it all the same."""
    old = requests(record)[0].split()[1]
    lines = ["> 1 1.0 T 0 16", "< 1 1.0 0", "> 2 1.0 R 0 16", f"< 2 1.0 0 1:{old}"]
    requests(record)[2:2] = lines


def lose_a_programs_page(record):
    volume = record.of("borrower", name=next(iter(record.outputs)))[0]["volumes"][-1]
    listed = (b for e in record.of("status") for b in e["borrowers"] if b["name"] == volume)
    next(listed).update(lost_bytes=4096)


def around_a_kill(request, *answers):
    """After the very first write, a kill cuts off that request. Reads then get those answers."""

    def change(record):
        old, t = requests(record)[0].split()[1:3]
        lines = [f"> 1 {t} {request} 0 16", f"x 0 {t}"]
        for answer in answers:
            writer = {"old": old, "new": 1, "zeros": 0}[answer]
            lines += [f"> 2 {t} R 0 16", f"< 2 {t} 0 1:{writer}"]
        requests(record)[2:2] = lines

    return change


REVIVAL_PLANTS = [
    ("R1", "a page that a kill forgets", around_a_kill("W", "zeros")),
    ("R1", "a cut-off write that comes late", around_a_kill("W", "old", "new")),
    ("R1", "a cut-off write that is taken back", around_a_kill("W", "new", "old")),
    ("R1", "a cut-off trim that comes late", around_a_kill("T", "old", "zeros")),
    ("R1", "a cut-off trim that is taken back", around_a_kill("T", "zeros", "old")),
    ("F14", "a hangup before the kill", lambda r: requests(r).insert(2, "! 0 1.0")),
    ("F5", "a request that hangs after the last kill", lambda r: requests(r).pop()),
]
SMOKE_PLANTS = [
    ("B1", "lost_bytes of a program", lose_a_programs_page),
    ("B2", "trimmed bytes that come back", bring_back_trimmed_bytes),
    ("B1", "lost_bytes", lambda r: a_status(r, "host0")["borrowers"][0].update(lost_bytes=4096)),
    ("F9", "a dropped slab", lambda r: a_status(r, "host1").update(reclaims=1, dropped_bytes=M)),
    ("F13", "a loan past the offer", lambda r: a_status(r, "host1").update(lent_bytes=M * M)),
    (
        "G6",
        "a peak past the limit",
        lambda r: r.of("end", name=next(iter(r.outputs)))[0].update(peak=57 * M),
    ),
    ("G12", "a false exit status", lambda r: first_report(r).update(exit_status=1)),
    ("G12", "a SIGBUS that is not reported", lambda r: program_says(r, e="signal", number=7)),
    (
        "B2",
        "a stale write",
        lambda r: answer_last_sweep(r, f"0 {M // 64}:{requests(r)[0].split()[1]}"),
    ),
    (
        "B2",
        "a misplaced write",
        lambda r: answer_last_sweep(r, f"0 {M // 64}:{requests(r)[2].split()[1]}"),
    ),
    ("B2", "foreign bytes", lambda r: answer_last_sweep(r, f"0 {M // 64}:-1")),
    ("B2", "a forgotten write", forget_a_write),
    ("B2", "new, then old", read_new_then_old),
    ("B2", "a program's wrong word", lambda r: program_says(r, e="wrong", got="0", want="1")),
    ("B1", "EIO", lambda r: answer_last_sweep(r, "5")),
    ("F2", "SIGBUS", lambda r: program_says(r, e="signal", number=7)),
    (
        "B7",
        "a program that is killed",
        lambda r: r.of("end", name=next(iter(r.outputs)))[0].update(status=137),
    ),
    ("B3", "a late reclaim", lambda r: r.of("reclaim")[0].update(seconds=2.1)),
    ("B3", "a short reclaim", lambda r: r.of("reclaim")[0]["after"].update(lent_bytes=M)),
    ("F10", "memory that is not given back", lambda r: r.of("reclaim")[0].update(resident=99 * M)),
    ("B5", "slabs that stay", keep_dead_slabs),
    ("F5", "no repair", never_repair),
    ("F5", "a request that hangs", lambda r: requests(r).pop()),
    ("F14", "an agent's crash", lambda r: r.of("agent")[0].update(status=-11)),
    ("M1", "an early drain", lambda r: r.of("drain")[0].update(status=0, holds=M)),
    (
        "F3",
        "a figure that lies",
        lambda r: r.events.append(
            {
                "e": "saw",
                "t": r.events[-1]["t"],
                "promise": "F3",
                "what": "",
                "got": 0,
                "relation": ">",
                "want": 0,
            }
        ),
    ),
]
PLANTS = {"smoke": SMOKE_PLANTS, "revivals": REVIVAL_PLANTS}


def missed(folder):
    """The planted errors that the judge does not catch."""

    def breaches(change):
        record, verdicts = Record(folder), Verdicts()
        change(record)
        judge(record, verdicts)
        return verdicts.breaches

    sound = breaches(lambda record: None)
    return [
        name
        for promise, name, change in PLANTS[folder.name]
        if len(breaches(change)[promise]) <= len(sound[promise])
    ]
