"""Discards that fall short and cannot be made again, on Debian's 6.12 kernel. One guest plays all the scenes."""

import contextlib
import io
import re

import pytest

from pager.guests import run_in_vm

MADVISE = 28
SPLIT = ("STALL_TRIGGER=/tmp/stall LD_PRELOAD=/bin/libslow_reading.so spillway run --memory 32M "
         "-- env -u LD_PRELOAD hazards {}_while_another_thread_splits_the_mapping 32")
BY_A_CALL, BY_A_RING = SPLIT.format("discard"), SPLIT.format("discard_by_a_ring")

UNHELD_DISCARDS = {
    "read_in_place_of_a_fault": f"HIDDEN_CALL={MADVISE} {BY_A_CALL}",
    "debugged_without_a_freezer": f"DEBUGGED=1 NO_FREEZER=1 {BY_A_CALL}",
    "by_a_ring_under_a_debugger": f"DEBUGGED=1 {BY_A_RING}",
    "by_a_worker_that_is_not_seen": f"HIDDEN_CALL=worker {BY_A_RING}",
}
SCENES = {
    **UNHELD_DISCARDS,
    "linked": f"LINKED=1 {BY_A_RING}",
    "freed_lazily": f"HIDDEN_CALL={MADVISE} {SPLIT.format('free_lazily')}",
    "missed_and_looked_at_late": "LOOKS_LATE=1 " + UNHELD_DISCARDS["read_in_place_of_a_fault"],
    "debugged_and_looked_at_late": "LOOKS_LATE=1 " + UNHELD_DISCARDS["debugged_without_a_freezer"],
}
KILLED, FAILED = 137, 3

pytestmark = [pytest.mark.guest, pytest.mark.xdist_group("short_discards")]


@pytest.fixture
def machine_can_page():
    """The guest can, whatever this machine is."""


@pytest.fixture(scope="module")
def console():
    script = "".join(f'echo "begin {name}"\ntimeout -s KILL 60 env {scene}\necho "end {name} $?"\n'
                     for name, scene in SCENES.items())
    with contextlib.redirect_stdout(io.StringIO()) as text:
        assert run_in_vm(script, seconds=280) == 0
    return text.getvalue()


def outcome(console, name):
    output, status = re.search(rf"begin {name}$(.*)^end {name} (\d+)", console, re.S | re.M).groups()
    print(output)
    return int(status), output


def was_killed_for_old_bytes(status, output):
    return status == KILLED and "has left old bytes" in output and "FAILED" not in output


@pytest.mark.parametrize("scene", ["linked", "missed_and_looked_at_late", "debugged_and_looked_at_late"])
def test_no_process_goes_on_with_what_a_short_discard_has_left(console, scene):
    status, output = outcome(console, scene)
    assert status == 0 or was_killed_for_old_bytes(status, output)


def test_a_request_can_be_linked_to_a_discard_whose_mapping_is_split(console):
    status, output = outcome(console, "linked")
    if was_killed_for_old_bytes(status, output):
        pytest.xfail("bug 64: nothing holds a worker between two linked requests")
    assert status == 0


@pytest.mark.parametrize("scene", UNHELD_DISCARDS)
def test_a_discard_is_whole_though_its_thread_cannot_be_held(console, scene):
    status, output = outcome(console, scene)
    wrong = re.search(r"FAILED.*split_discards.*page (\d+) of 64.*expected zeros", output)
    is_beyond_the_split = wrong and int(wrong[1]) >= 32
    if was_killed_for_old_bytes(status, output) or (status in (FAILED, KILLED) and is_beyond_the_split):
        pytest.xfail("bug 64: nothing holds the program while the kernel discards")
    assert status == 0


def test_no_process_is_killed_for_what_it_has_freed_lazily(console):
    status, output = outcome(console, "freed_lazily")
    if was_killed_for_old_bytes(status, output):
        pytest.xfail("bug 339: an event does not give its advice")
    assert status == 0


@pytest.mark.long  # Bug 338 takes a race, so there are several rounds.
def test_no_fault_waits_for_a_thread_that_has_left_its_discard(capsys):
    scene = "spillway run --memory 48M -- scenes threads_populate_what_they_have_discarded 48"
    status = run_in_vm(f"for round in 1 2 3; do {scene} || exit; done", seconds=280)
    assert not re.search(r"stalled.*one of its threads discards memory", capsys.readouterr().out)
    assert status == 0
