"""Eviction copes with whatever the program does to its own process. See programs/scenes."""

import contextlib
import ctypes
import os
import time
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.puppet import PROGRAMS, WITHOUT_OTHER_TESTS_FUSE, preloading

LIMIT_MIB = 64
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000


def play(contain, scene, **options):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", scene, LIMIT_MIB, **options)
    outcome = container.finish()
    assert outcome.status == 0
    assert "FAILED" not in outcome.log and "critical" not in outcome.log
    assert outcome.report["paged_out_bytes"] > 0 and outcome.report["lost_pages"] == 0
    return outcome


@pytest.mark.parametrize("scene", ["all_is_locked_during_evictions",
                                   "pages_that_are_locked_on_fault_stay"])
def test_mlockall_loses_nothing_and_holds(contain, scene):
    play(contain, scene)


def test_a_program_that_reads_all_its_mappings_loses_nothing(contain):
    play(contain, "own_mappings_are_read_during_evictions")


def test_a_private_mapping_of_a_sparse_memfd_shows_the_file(contain):
    play(contain, "sparse_memfd_is_mapped_beside_new_memory")


def test_a_first_thread_that_starts_another_and_exits_costs_no_page(contain):
    """The pager stalls after each look at the process, so that what it saw is out of date."""
    play(contain, "first_thread_hands_over", wrapper=preloading("slow_counting"))


def test_protection_is_put_back_though_the_container_is_at_its_limit(contain):
    play(contain, "executable_pieces_beside_a_flood")


def test_no_change_of_protection_by_a_process_in_the_same_memory_is_undone(contain):
    play(contain, "sharer_changes_protection_during_evictions")


def test_memory_stays_if_its_protection_could_not_be_put_back(contain):
    play(contain, "executable_memory_cannot_be_made_again")


def test_a_process_with_no_mapping_to_spare_is_paged(contain):
    play(contain, "no_mapping_is_left")


def test_so_it_is_after_pages_have_been_found_in_use_by_the_kernel(contain):
    play(contain, "no_mapping_is_left_after_pages_were_moved_back")


def test_the_reserve_is_given_up_though_every_look_at_the_mappings_is_slow(contain):
    container = contain(128 * MIB, PROGRAMS / "scenes", "locked_memory_leaves_little_room", 128,
                        wrapper=(*preloading("slow_scanning"), "SLOW_MAPPINGS=1"))
    assert container.finish(60).status == 0


def name_of(thread):
    with contextlib.suppress(OSError):
        return (thread / "comm").read_text().strip()


def test_many_mappings_do_not_keep_a_real_time_thread_busy(contain):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "scenes", "many_mappings_stay_as_they_are", LIMIT_MIB)
    container.pager.stdout.readline()
    scanner = next(thread for thread in Path(f"/proc/{container.pager.pid}/task").iterdir()
                   if name_of(thread) == "process-scanner")

    def seconds_used():
        return sum(map(int, (scanner / "stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    time.sleep(1)
    used, began = seconds_used(), time.monotonic()
    time.sleep(3)
    assert seconds_used() - used < (time.monotonic() - began) / 4
    assert container.finish().status == 0


@pytest.mark.parametrize("call", ["brk", "mmap_with_few_mappings_left"])
def test_growing_memory_gains_no_mappings(contain, call):
    play(contain, f"memory_grows_by_{call}")


@pytest.mark.parametrize("scene", ["debugger_needs_memory", "debugger_comes_during_evictions"])
def test_a_debugger_that_stops_the_helper_holds_up_no_other_process(contain, scene):
    play(contain, scene, wrapper=WITHOUT_OTHER_TESTS_FUSE)


def test_pages_that_have_come_back_give_up_their_room_on_donors(contain):
    """The scene has 80 MiB, of which at most 48 are out. There is room for 64, in two copies."""
    play(contain, "pages_are_read_and_rewritten_at_random",
         options=["--borrow-limit", "128M", "--disk-limit", "0"])


@pytest.mark.idle
def test_nor_does_a_debugger_that_comes_during_a_reference_check(contain):
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "beside_fuse", PROGRAMS / "scenes",
                        "debugger_comes_during_evictions", LIMIT_MIB)
    assert container.finish(seconds=20).status == 0


@pytest.mark.idle
def test_a_container_that_waits_for_a_stopped_helper_is_not_killed_as_hopeless(spilling):
    container, puppet = spilling
    helper = next(int(thread.name) for thread in Path(f"/proc/{puppet.pid}/task").iterdir()
                  if (thread / "comm").read_text() == "spillway-helper\n")

    def ptrace(request):
        return ctypes.CDLL(None).ptrace(request, helper, None, None) == 0

    wait_until(lambda: ptrace(PTRACE_SEIZE), "the helper is traced")
    assert ptrace(PTRACE_INTERRUPT)
    os.waitpid(helper, WAIT_FOR_THREADS)
    puppet.send("check")
    time.sleep(20)
    if not ptrace(PTRACE_DETACH):
        os.waitpid(helper, WAIT_FOR_THREADS)  # It has been killed.
    outcome = container.finish()
    assert (outcome.status, outcome.output) == (0, "ok\n")
