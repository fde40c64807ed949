"""Discards whose mapping is split meanwhile (bugs 64 and 339). One guest plays all the scenes."""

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


@pytest.mark.parametrize("scene", SCENES)
def test_a_discard_is_whole_and_nobody_is_killed(console, scene):
    status, _ = outcome(console, scene)
    assert status == 0


def test_a_kernel_whose_discards_fall_short_is_refused():
    assert run_in_vm("""
        spillway run --memory 32M -- touch /tmp/ran 2>&1 | grep 'old bytes.*engine = "swap"' &&
          ! [ -e /tmp/ran ] && spillway doctor | grep -A 1 '^FAIL *kernel' | grep 'old bytes'
        """, kernel="6.12", processors=1) == 0


@pytest.mark.long  # Bug 338 takes a race, so there are several rounds.
def test_no_fault_waits_for_a_thread_that_has_left_its_discard(capsys):
    scene = "spillway run --memory 48M -- scenes threads_populate_what_they_have_discarded 48"
    status = run_in_vm(f"for round in 1 2 3; do {scene} || exit; done", seconds=280)
    assert not re.search(r"stalled.*one of its threads discards memory", capsys.readouterr().out)
    assert status == 0
