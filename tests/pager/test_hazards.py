"""A program can't tell that it is paged. The programs do the checking: see programs/."""

import ctypes
import errno
import os
import random
import re
import signal
import socket
import subprocess

import pytest

from harness import MIB
from harness.container import Container
from harness.puppet import PROGRAMS, hazard_names, kernel_has_guards, preloading, without_cgroups

LIMIT_MIB = 48
MMAP, MREMAP, PERF_EVENT_OPEN, IO_URING_SETUP, PIDFD_GETFD = 9, 25, 298, 425, 438
LOSS = re.compile(r"\b(are|is) lost\b|\bloses\b|SIGBUS")  # Even of a page that is never read.
BESIDE_FUSE = PROGRAMS / "beside_fuse"
AS_IF_IT_WERE_NFS = ["sh", "-c", 'umount /sys/fs/fuse/connections && exec "$@" 9>&-', "sh"]
STATIC_HAZARDS = ["write_then_read", "brk_shrinks_and_grows", "static_data", "fork_and_both_write",
                  "thread_stacks", "exec_forgets_pages"]
SANITIZED_HAZARDS = ["write_then_read", "fork_and_both_write", "thread_stacks", "exec_forgets_pages",
                     "mremap_grow_and_shrink", "fork_while_another_thread_remaps",
                     "cold_shared_pages_match_a_model_in_several_processes"]
COSTLY_SHARED_HAZARDS = ["lose_no_write_of_processes_that_come_and_go",
                         "that_were_only_read_take_writes_through_any_mapping",
                         "survive_discards_among_those_of_other_threads", "take_direct_reads",
                         "survive_a_discard_but_not_a_removal", "outlive_the_child_that_wrote_them",
                         "were_huge_pages", "take_the_id_of_a_new_child",
                         "stay_in_use_after_a_second_mapping_has_gone",
                         "stay_in_use_after_a_mapping_that_grew_has_gone",
                         "are_removed_in_place_of_a_fault", "are_removed_by_a_child_at_once",
                         "leave_once_a_long_vfork_has_ended"]


def model_seed():
    seed = os.environ.get("SPILLWAY_TEST_SEED") or random.randrange(10**9)
    print(f"SPILLWAY_TEST_SEED={seed}")
    return seed


def expect_pass(container):
    outcome = container.finish()
    assert outcome.status == 0
    assert "FAILED" not in outcome.log
    assert not LOSS.search(outcome.log)
    assert "NOT TESTED" not in outcome.log or "CI" not in os.environ
    assert outcome.report["lost_pages"] == 0
    assert outcome.report["paged_out_bytes"] > 0
    return outcome.report


def hazard_case(name):
    costly = name.removeprefix("cold_shared_pages_") in COSTLY_SHARED_HAZARDS
    marks = [pytest.mark.repeats] * costly + [pytest.mark.threaded] * (name in SANITIZED_HAZARDS)
    return pytest.param(name, marks=marks)


@pytest.mark.parametrize("hazard", map(hazard_case, hazard_names()))
def test_hazard(contain, hazard):
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB))


@pytest.mark.repeats
def test_the_limit_holds_while_short_lived_mappings_go_unregistered(contain):
    limit_mib = 2048  # The smallest at which they do.
    expect_pass(contain(limit_mib * MIB, PROGRAMS / "hazards", "flood_after_short_lived_mappings",
                        limit_mib))


@pytest.mark.parametrize("hazard", STATIC_HAZARDS)
def test_hazard_in_a_static_program(contain, hazard):
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "hazards_static", hazard, LIMIT_MIB))


@pytest.mark.parametrize("program, threads", [
    ("model", 1), ("model", 8), pytest.param("model_static", 4, marks=pytest.mark.repeats)])
def test_random_steps_match_the_model(contain, program, threads):
    seed = model_seed()
    steps = 5000 // threads
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / program, seed, 3 * LIMIT_MIB, threads, steps))


def test_a_fork_by_glibc_needs_no_frozen_cgroup_though_another_thread_spawns(contain):
    command = (PROGRAMS / "hazards", "fork_beside_a_slow_spawn", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=without_cgroups("unified", "freezer")))


@pytest.mark.parametrize("hazard", ["wipe_on_fork_is_set_too_late_for_a_bare_fork",
                                    "wipe_on_fork_is_cleared_too_late_for_a_bare_fork",
                                    "threads_make_bare_forks_at_once"])
def test_a_bare_fork_needs_no_cgroup_that_can_be_frozen(contain, hazard):
    command = (PROGRAMS / "hazards", hazard, LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=without_cgroups("unified", "freezer")))


def test_a_child_that_runs_before_it_is_listed_gets_no_second_address_space(contain):
    command = (PROGRAMS / "hazards", "child_grows_at_once", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_naming")))


@pytest.mark.parametrize("deceit", [[], ["PHANTOM_CHANGE=1"]], ids=["plain", "phantom_change"])
def test_an_event_that_takes_the_place_of_a_fault_is_not_believed_to_precede_a_fork(contain, deceit,
                                                                                    tmp_path):
    stalled = (*preloading("slow_reading"), f"STALL_TRIGGER={tmp_path / 'trigger'}", *deceit)
    command = (PROGRAMS / "hazards", "discard_overtakes_fork", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=stalled))


@pytest.mark.parametrize("discards", ["discard", "many_discards"])
def test_a_discard_and_a_fork_keep_their_order_though_the_pager_stalls(contain, discards):
    command = (PROGRAMS / "hazards", f"fork_straight_after_{discards}", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_reading")))


def test_a_discard_and_a_fork_keep_their_order_without_real_time_priority(contain):
    ordinary = ("setpriv", "--bounding-set=-sys_nice")
    command = (PROGRAMS / "hazards", "fork_straight_after_discard", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=ordinary))


@pytest.mark.parametrize("hazard", ["fail_to_map_then_move", "fail_to_map_then_merge",
                                    "fail_to_map_beside_new_mappings",
                                    "map_over_cold_pages_beside_new_mappings",
                                    "shrink_and_grow_again_at_once", "moves_under_a_debugger"])
def test_what_an_unmapping_did_is_not_guessed_though_the_pager_stalls(contain, hazard):
    command = (PROGRAMS / "hazards", hazard, LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_reading")))


@pytest.mark.repeats
@pytest.mark.parametrize("hazard", ["survive_a_discard_but_not_a_removal",
                                    "match_a_model_in_several_processes"])
def test_shared_pages_are_right_though_the_pager_stalls(contain, hazard):
    command = (PROGRAMS / "hazards", f"cold_shared_pages_{hazard}", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_reading")))


def test_a_removal_that_takes_the_place_of_a_fault_lets_no_shared_page_back(contain, tmp_path):
    stalled = (*preloading("slow_reading"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    command = (PROGRAMS / "hazards", "cold_shared_pages_are_removed_in_place_of_a_fault", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=stalled))


@pytest.mark.repeats
def test_a_removal_by_a_child_that_is_not_known_yet_lets_no_shared_page_back(contain):
    command = (PROGRAMS / "hazards", "cold_shared_pages_are_removed_by_a_child_at_once", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_naming")))


def test_a_mapping_that_grows_again_loses_nothing_though_its_shrinking_was_a_surprise(contain):
    command = (PROGRAMS / "hazards", "shrink_and_grow_again_at_once", LIMIT_MIB)
    surprised = (*preloading("slow_reading"), f"HIDDEN_CALL={MREMAP}")
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=surprised))


@pytest.mark.parametrize("hazard, deceit", [
    ("fail_to_map_then_merge", f"HIDDEN_CALL={MMAP}"),
    ("fail_to_map_while_another_thread_moves", f"RUNNING_CALL={MREMAP}")])
def test_a_failed_call_gives_no_zeros_though_a_thread_was_missed(contain, hazard, deceit):
    surprised = (*preloading("slow_reading"), deceit)
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB, wrapper=surprised))


@pytest.mark.parametrize("hazard", ["change_pages_as_they_leave", "threads_map_over_cold_pages",
                                    "threads_reallocate_trim_and_fork",
                                    "fail_to_map_again_and_again", "replace_during_eviction"])
def test_a_change_may_come_between_an_eviction_and_its_markers(contain, hazard):
    command = (PROGRAMS / "hazards", hazard, LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_marking")))


def test_a_new_mapping_gets_no_old_pages_though_it_is_registered_too_soon(contain):
    command = (PROGRAMS / "hazards", "threads_map_over_cold_pages", LIMIT_MIB)
    surprised = (*preloading("slow_reading"), f"HIDDEN_CALL={MMAP}")
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=surprised))


def test_a_part_that_is_mapped_again_merges_though_it_is_written_at_once(contain):
    hazard = "block_is_moved_after_its_head_was_mapped_again_and_written_at_once"
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB,
                        wrapper=preloading("slow_reading")))


@pytest.mark.parametrize("hazard", [
    "brief_threads_on_stacks_in_the_heap_can_be_joined",
    "robust_mutexes_are_marked_though_their_owners_die_during_evictions"])
def test_no_thread_outruns_a_pager_that_stalls_before_it_moves_pages(contain, hazard):
    command = (PROGRAMS / "hazards", hazard, LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=preloading("slow_moving")))


@pytest.mark.parametrize("change", [
    "discard", "move", "move_before_a_fork", "move_before_the_old_place_is_mapped_again",
    "move_before_another_to_the_old_place", "move_that_leaves_the_old_place_mapped"])
def test_a_killed_process_may_take_its_event_along(contain, change, tmp_path):
    stalled = (*preloading("slow_reading"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    command = (PROGRAMS / "hazards", f"sharer_is_killed_in_a_{change}", LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=stalled))


@pytest.mark.parametrize("cleared", ["unmapped", "discarded"])
def test_it_may_though_the_place_that_its_pages_have_left_is_cleared(contain, cleared, tmp_path):
    stalled = (*preloading("slow_reading"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    hazard = f"sharer_is_killed_in_a_move_whose_old_place_is_then_{cleared}"
    command = ("env", "SEEN_FIRST=1", PROGRAMS / "hazards", hazard, LIMIT_MIB)
    expect_pass(contain(LIMIT_MIB * MIB, *command, wrapper=stalled))


def test_freed_pages_are_not_taken_for_those_that_a_killed_process_has_unmapped(contain, tmp_path):
    stalled = (*preloading("slow_reading"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    hazard = "sharer_is_killed_in_an_unmapping_after_pages_were_freed"
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB, wrapper=stalled))


def test_pages_that_two_killed_processes_have_moved_are_right_or_lost(contain, tmp_path):
    stalled = (*preloading("slow_reading"), f"STALL_TRIGGER={tmp_path / 'trigger'}")
    hazard = "sharer_is_killed_in_a_move_and_another_in_a_second"
    outcome = contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB,
                      wrapper=stalled).finish()
    assert "FAILED" not in outcome.log
    assert outcome.status == 0 or (outcome.status == -signal.SIGBUS and LOSS.search(outcome.log))


def test_a_restless_mover_starves_no_fault_on_a_single_core(contain):
    crowded = ("taskset", "--cpu-list", min(os.sched_getaffinity(0)))
    hazard = "faults_are_served_while_another_thread_never_stops_remapping"
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB, wrapper=crowded))


@pytest.mark.alone
def test_a_new_childs_large_read_does_not_thrash_on_a_single_core(contain):
    cores = sorted(os.sched_getaffinity(0))
    crowded = ("taskset", "--cpu-list", cores[len(cores) // 2])
    hazard = "child_makes_one_large_read_at_once"
    container = contain(LIMIT_MIB * MIB, PROGRAMS / "hazards", hazard, LIMIT_MIB, wrapper=crowded)
    assert container.finish(60).status == 0


@pytest.fixture
def pointer_walker():
    ctypes.CDLL(None, use_errno=True).syscall(PERF_EVENT_OPEN, None, 0, -1, -1, 0)
    if ctypes.get_errno() != errno.EFAULT:
        pytest.skip("READING ALONG POINTERS IS UNTESTED: it needs perf_event_open")
    return [PROGRAMS / "hazards", "pages_behind_an_array_of_pointers", LIMIT_MIB]


def test_pointers_are_followed_though_others_want_the_core(contain, pointer_walker):
    crowded = ("taskset", "--cpu-list", str(max(os.sched_getaffinity(0))))
    with subprocess.Popen([*crowded, "yes"], stdout=subprocess.DEVNULL) as rival:
        try:
            report = expect_pass(contain(LIMIT_MIB * MIB, *pointer_walker, wrapper=crowded))
        finally:
            rival.kill()
    assert report["along_pointers_bytes"] > report["paged_in_bytes"] / 4


def test_pointers_are_followed_though_faults_take_milliseconds(start_cluster, pointer_walker):
    cluster = start_cluster(hosts=3, delay_us=2500)
    with Container(cluster[0], LIMIT_MIB * MIB, pointer_walker) as container:
        report = expect_pass(container)
    assert report["along_pointers_bytes"] > report["paged_in_bytes"] / 4


def test_a_hazard_fails_unless_its_pages_were_out(contain):
    outcome = contain(8 * LIMIT_MIB * MIB, PROGRAMS / "hazards", "write_then_read",
                      LIMIT_MIB).finish()
    assert outcome.status != 0
    assert "pages were out" in outcome.log


@pytest.mark.parametrize("wrapper", [[BESIDE_FUSE], [BESIDE_FUSE, *AS_IF_IT_WERE_NFS]],
                         ids=["fuse_server", "network_file_system"])
def test_a_page_that_the_kernel_holds_by_a_plain_reference_stays(contain, wrapper):
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "spliced", 2 * LIMIT_MIB, wrapper=wrapper))


def test_a_page_that_the_kernel_holds_follows_a_move_and_survives_a_fork(contain):
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "spliced", 2 * LIMIT_MIB, "restless",
                        wrapper=[BESIDE_FUSE, *AS_IF_IT_WERE_NFS]))


def test_vetted_pages_match_the_model(contain):
    expect_pass(contain(LIMIT_MIB * MIB, BESIDE_FUSE, PROGRAMS / "model", model_seed(),
                        3 * LIMIT_MIB, 4, 500))


def test_cold_pages_can_be_discarded_through_io_uring(contain):
    expect_pass(contain(LIMIT_MIB * MIB, PROGRAMS / "ring_advice", 2 * LIMIT_MIB,
                        options=["--trust-io-uring"]))


@pytest.mark.skipif(not kernel_has_guards(), reason="this kernel has no guard regions")
def test_a_ring_that_cannot_be_restricted_is_not_made(contain):
    """A debugger has the thread, or the command has inherited a ring that has no restrictions."""
    hazard = (PROGRAMS / "hazards", "guard_through_a_ring", LIMIT_MIB)
    with_ring = ("/usr/bin/python3", "-c", "import ctypes, os, sys; "
                 f"ring = ctypes.CDLL(None).syscall({IO_URING_SETUP}, 1, bytes(120)); "
                 "os.set_inheritable(ring, True); os.execv(sys.argv[1], sys.argv[1:])")
    for container in (contain(1024 * MIB, "gdb", "-batch", "-ex", "run", "--args", *hazard),
                      contain(LIMIT_MIB * MIB, *hazard, wrapper=with_ring)):
        log = container.finish().log
        assert "io_uring_setup" in log and os.strerror(errno.ENOSYS) in log


@pytest.mark.skipif(not kernel_has_guards(), reason="this kernel has no guard regions")
@pytest.mark.parametrize("options, error", [([], errno.EPERM), (["--trust-io-uring"], 0)])
def test_an_unrestricted_ring_cannot_be_taken_from_another_process(contain, options, error):
    ring = ctypes.CDLL(None).syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    take = ("import ctypes, os; ctypes.CDLL(None, use_errno=True).syscall("
            f"{PIDFD_GETFD}, os.pidfd_open({os.getpid()}), {ring}, 0); print(ctypes.get_errno())")
    outcome = contain(LIMIT_MIB * MIB, "/usr/bin/python3", "-c", take, options=options).finish()
    os.close(ring)
    assert outcome.output == f"{error}\n"


@pytest.mark.skipif(not kernel_has_guards(), reason="this kernel has no guard regions")
def test_the_kernel_passes_no_ring_through_a_socket():
    """The filter relies on this, since it lets a program receive descriptors."""
    ring = ctypes.CDLL(None).syscall(IO_URING_SETUP, 1, ctypes.create_string_buffer(120))
    sender, receiver = socket.socketpair()
    with sender, receiver, pytest.raises(OSError, match=os.strerror(errno.EINVAL)):
        socket.send_fds(sender, [b"x"], [ring])
    os.close(ring)
