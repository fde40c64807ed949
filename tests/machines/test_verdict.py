"""The verdict names each broken promise, and excuses only what it should."""

import json

import pytest

from harness import MIB
from machines.verdict import check


def statuses(seconds, tenants=(), volumes=()):
    return [{"time": time, "asked": time, "kind": "status", "tenants": tenants, "volumes": volumes}
            for time in range(seconds)]


def borrowing(seconds, degraded=0, lost=0):
    return statuses(seconds, volumes=[("job", True, degraded, lost)])


def swapping(seconds, stored=0, needed=0, servers=(1,)):
    swap = {"servers": servers, "stored": stored, "needed": needed}
    return [{"time": 0, "kind": "boot"}, *({**each, "swap": swap} for each in statuses(seconds))]


def lending(seconds):
    return statuses(seconds, tenants=["job"])


def fault(name, time, seconds):
    return {"time": time, "kind": "fault", "fault": name, "seconds": seconds}


def run(status, last_words=""):
    return {"time": 1, "kind": "run", "name": "job", "command": "job", "status": status,
            "began": 0, "last_words": last_words, "paged_in": 0, "paged_out": 0}


def refusal(time):
    return {"time": time, "kind": "refusal", "began": time, "last_words": ""}


def reclaim(seconds, kept=0):
    return {"time": seconds, "kind": "reclaim", "began": 0, "seconds": seconds, "kept": kept,
            "lent": 0}


@pytest.mark.parametrize("broken, borrower, donor", [
    (None, [run(0), *borrowing(5)], [reclaim(1), *lending(30)]),
    ("P1", [run(135)], []),
    ("P1", borrowing(5, lost=1), []),
    ("P2", [run(1, "wrong data")], []),
    ("P3", [], [reclaim(3)]),
    ("P3", [], [reclaim(1, kept=32 * MIB)]),
    (None, [], [reclaim(3), fault("pause", 0, 2)]),
    ("P5", borrowing(5), lending(40)),
    (None, [*borrowing(5), borrowing(50)[-1]], lending(50)),
    ("P5", borrowing(5), [*lending(40), fault("jump_clock", 0, 40)]),
    (None, borrowing(5), [*lending(40), fault("fill_disk", 0, 20)]),
    ("P5", swapping(40, stored=2, needed=1), []),
    (None, swapping(25, stored=2, needed=1), []),
    (None, swapping(40, stored=2, needed=2), []),
    (None, [*swapping(40, stored=2, needed=1), fault("pause", 0, 20)], []),
    ("P6", swapping(5, servers=(1, 2)), []),
    (None, [*swapping(5, servers=(1, 2)), fault("kill_swap_server", 0, 1)], []),
    ("P6", [run(None)], []),
    (None, [*statuses(5), refusal(6), {"time": 7, "kind": "agent"}], []),
    ("P6", [*statuses(5), refusal(2), {"time": 7, "kind": "agent"}], []),
    ("P6", [], [{"time": 1, "kind": "agent ended", "status": -6}]),
    ("P6", borrowing(40, degraded=1), []),
    (None, [*borrowing(40, degraded=1), fault("cut_off", 0, 20)], []),
    (None, borrowing(40, degraded=1), [*lending(1), fault("pause", 0, 20)]),
    ("P6", borrowing(40, degraded=1), [*statuses(1), fault("pause", 0, 20)]),
    ("P6", borrowing(40, degraded=1), [*lending(1), fault("power", 0, 20)]),
])
def test_the_verdict(tmp_path, capsys, broken, borrower, donor):
    for name, events in (("borrower", borrower), ("donor", donor)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "events").write_text("\n".join(map(json.dumps, events)))
    assert check(list(tmp_path.iterdir()), None) == (broken is None)
    assert (f"{broken} is broken" if broken else "no promise") in capsys.readouterr().out
