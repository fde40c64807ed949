"""The judge passes a small sound record, and finds each breach that is put into it."""
import json

import pytest

from .judge import M, Record, Verdicts, judge


def donor(lent, offer):
    return {"lent_bytes": lent * M, "offer_bytes": offer * M, "local_lent_bytes": 0, "volumes": 1}


def reclaim(lent_after):
    return {"e": "reclaim", "t": 2, "host": "b", "all": False, "asked": 4 * M, "seconds": 1, "status": 0,
            "resident": 0, "said": "", "load": 0, "before": donor(8, 8),
            "after": donor(lent_after, lent_after)}


def status(lent, offer):
    return {"e": "status", "t": 5, "host": "b", "borrowers": [], "tenants": [], "reclaims": 0,
            "dropped_bytes": 0, "late_reclaims": 0, "overdue_bytes": 0, **donor(lent, offer)}


@pytest.fixture
def broken(tmp_path):
    """Takes events, a device's requests and a program's output, and gives the promises that they break."""

    def promises(events=(), requests=(), said=()):
        start = [
            *({"e": "host", "host": name, "rack": name, "settings": {"lend": 8 * M}} for name in "ab"),
            {"e": "offer", "host": "b", "bytes": 8 * M},
            {"e": "calm"},
            {"e": "borrower", "name": "d", "volumes": ["d"], "host": "a", "protection": "2",
             "racks": 2, "size": M},
            {"e": "borrower", "name": "p", "volumes": ["p"], "host": "a", "protection": "2",
             "racks": 2, "promise": "G1", "limit": M},
        ]
        (tmp_path / "events").write_text("\n".join(
            json.dumps({"t": 1, "done": e.get("t", 1), **e})
            for e in [*start, *events, {"e": "finished", "t": 100}]))
        (tmp_path / "d.nbd").write_text("\n".join(requests))
        (tmp_path / "p.out").write_text("\n".join(map(json.dumps, said)))
        (tmp_path / "p.log").touch()
        verdicts = Verdicts()
        judge(Record(tmp_path), verdicts)
        return set(verdicts.breaches)

    return promises


@pytest.mark.parametrize("answers, breaches", [("111", set()), ("222", set()), ("121", {"B2"})])
def test_reads_may_not_flip_between_two_writes(broken, answers, breaches):
    lines = ["> 1 2 W 0 16", "> 2 2 W 0 16", "< 1 2 0", "< 2 2 0"]
    for number, got in enumerate(answers, 3):
        lines += [f"> {number} 2 R 0 16", f"< {number} 2 0 1:{got}"]
    assert broken(requests=lines) == breaches


@pytest.mark.parametrize("fault_ends, breaches", [(30, set()), (5, {"F5"})])
def test_a_read_may_stall_only_while_a_fault_lasts(broken, fault_ends, breaches):
    pause = {"kind": "pause", "who": "b"}
    events = [{"e": "fault", "t": 2, **pause}, {"e": "over", "t": fault_ends, **pause}]
    assert broken(events, ["> 1 10 R 0 16", "< 1 35 0 1:0"]) == breaches


@pytest.mark.parametrize("lent_after, breaches", [(4, set()), (6, {"B3"}), (8, {"B3"})])
def test_a_partial_reclaim_frees_what_was_asked(broken, lent_after, breaches):
    assert broken([reclaim(lent_after)]) == breaches


@pytest.mark.parametrize("unparked, breaches", [(4, set()), (3, {"B3"})])
def test_slabs_that_were_unparked_meanwhile_count_toward_it(broken, unparked, breaches):
    event = reclaim(8)
    event["before"]["parked_bytes"], event["after"]["parked_bytes"] = 8 * M, (8 - unparked) * M
    assert broken([event]) == breaches


def test_a_reclaim_ends_lending_until_the_next_offer(broken):
    assert broken([reclaim(4), status(5, 4)]) == {"B3", "F13"}
    assert not broken([reclaim(4), {"e": "offer", "t": 4, "host": "b", "bytes": 8 * M}, status(5, 4)])


def test_a_read_may_not_fail_once_the_volume_is_whole_again(broken):
    losses = [{"e": "host", "host": "c", "rack": "c", "settings": {}},
              {"e": "loss", "t": 2, "hosts": ["b", "c"]}]
    own = {"name": "d", "responsive": True, "degraded_bytes": 0, "lost_bytes": 0, "disk_bytes": 0}
    failed_read = ["> 1 10 R 0 16", "< 1 10 5"]
    assert not broken(losses, failed_read)
    assert "B1" in broken([*losses, {**status(0, 8), "borrowers": [own]}], failed_read)


@pytest.mark.parametrize("failed_reads, is_breach", [(0, True), (1, False)])
def test_nor_may_a_program_get_sigbus_unless_a_read_had_failed(broken, failed_reads, is_breach):
    own = {"name": "p", "responsive": True, "degraded_bytes": 0, "lost_bytes": 0, "disk_bytes": 0,
           "pages_lost": failed_reads}
    events = [{"e": "host", "host": "c", "rack": "c", "settings": {}},
              {"e": "loss", "t": 2, "hosts": ["b", "c"]}, {**status(0, 8), "borrowers": [own]}]
    assert ("B1" in broken(events, said=[{"e": "signal", "t": 10, "number": 7, "doing": ""}])) == is_breach


def test_a_fault_that_never_ends_excuses_no_stall_of_the_last_sweep(broken):
    events = [{"e": "fault", "t": 2, "kind": "a stranger"}, {"e": "last sweep", "t": 9, "name": "d"}]
    assert broken(events, ["> 1 10 R 0 16", "< 1 35 0 1:0"]) == {"F5"}


@pytest.mark.parametrize("later, breaches", [
    ({"t": 6}, set()), ({"t": 8, "overdue_bytes": M}, set()), ({"t": 8}, {"B3", "F13"})])
def test_a_reclaim_that_nobody_has_ordered_ends_lending_too(broken, later, breaches):
    reclaiming = {**status(1, 0), "reclaims": 1}
    assert broken([reclaiming, {**reclaiming, **later}]) == breaches


@pytest.mark.parametrize("loss_at", [1.5, 4])
def test_a_reclaim_is_no_second_loss(broken, loss_at):
    events = [{"e": "host", "host": "c", "rack": "c", "settings": {}}, reclaim(4),
              {"e": "loss", "t": loss_at, "hosts": ["c"]}]
    assert broken(events, ["> 1 10 R 0 16", "< 1 10 5"]) >= {"F2", "F9"}


def test_nor_is_one_on_a_slow_disk_a_loss(broken):
    events = [{"e": "fault", "t": 1.5, "kind": "slow disk", "who": "b"}, reclaim(4)]
    assert broken(events, ["> 1 10 R 0 16", "< 1 10 5"]) >= {"F1", "F9"}


def test_less_than_a_mebibyte_of_the_dead_counts(broken):
    kept = {"name": "d", "lent_bytes": M // 2, "parked_bytes": 0}
    events = [{"e": "death", "t": 2, "name": "d", "how": ""}, {**status(1, 8), "t": 33, "tenants": [kept]}]
    assert broken(events) == {"B5"}


def test_a_program_that_hangs_is_stuck(broken):
    assert "F5" in broken([{"e": "end", "t": 99, "name": "p", "status": None, "peak": None}])
