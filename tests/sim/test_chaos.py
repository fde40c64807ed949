"""The promises hold under mixed faults in simulation, and the checks notice when they don't."""

import pytest

from bench.chaos import FIRST_WITH_RESTARTS, FIRST_WITH_REVIVALS, failures, run_all, run_seeds, total_counts
from harness import ROOT

SLICE = 150
FURTHER_SLICES = [pytest.param(n * SLICE, marks=pytest.mark.repeats) for n in (1, 2, 3)]
PLANTED_BUGS = sorted((ROOT / "sim/planted").glob("*.patch"))
RARE_PATHS = ("hedged_reads", "rerouted_writes", "pages_repaired", "pages_moved", "leases_expired",
              "damaged_copies_caught", "slabs_parked_by_reclaims", "pages_lost_beyond_model",
              "writes_delayed_for_the_disk", "slabs_overdue_in_reclaims")


@pytest.mark.parametrize("first", [0, *FURTHER_SLICES])
def test_mixed_faults_break_no_promise(first):
    verdicts = run_all(range(first, first + SLICE))
    assert failures(verdicts) == []
    counts = total_counts(verdicts)
    assert [path for path in RARE_PATHS if counts[path] == 0] == []


def test_kills_and_revivals_among_them_break_no_promise():
    verdicts = run_all(range(FIRST_WITH_REVIVALS, FIRST_WITH_REVIVALS + SLICE // 2))
    assert failures(verdicts) == []
    assert total_counts(verdicts)["revivals"] > 1000


def test_restarts_of_agents_beside_their_memory_break_no_promise():
    verdicts = run_all(range(FIRST_WITH_RESTARTS, FIRST_WITH_RESTARTS + SLICE // 2))
    assert failures(verdicts) == []
    assert total_counts(verdicts)["restarts_on_another_disk"] > 500


def test_many_lost_pages_of_a_code_fail_instead_of_being_gathered_for_ever():
    assert failures(run_seeds(range(6391786, 6391787))) == []


def test_a_move_with_less_than_a_row_to_spare_asks_for_room():
    assert failures(run_seeds(range(1000005117, 1000005118))) == []


@pytest.mark.sanitized
def test_a_seed_replays_whatever_ran_before_it():
    verdicts = run_seeds(range(20))
    assert failures(verdicts) == []
    assert run_seeds(range(15, 20)) == verdicts[15:]
    assert len({verdict["fingerprint"] for verdict in verdicts}) == len(verdicts)


@pytest.mark.planted
@pytest.mark.parametrize("patch", PLANTED_BUGS, ids=lambda patch: patch.stem)
def test_a_planted_bug_is_caught(patch):
    """By the check of the promise that it breaks, though in some seeds another is there first."""
    promise = patch.read_text().partition(":")[0]
    first = FIRST_WITH_REVIVALS if patch.stem.endswith("_revived") else 0
    first = FIRST_WITH_RESTARTS if patch.stem == "old_disk_trusted" else first
    seeds = range(first, first + 3000)
    while seeds:
        last = run_seeds(seeds, f"planted_{patch.stem}")[-1]
        assert " is broken" in last["violation"]
        if f"{promise} is broken" in last["violation"]:
            return
        seeds = range(last["seed"] + 1, seeds.stop)
    pytest.fail(f"no seed broke {promise}")
