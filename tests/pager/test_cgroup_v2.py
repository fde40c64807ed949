"""The pager on Debian's newest kernel with cgroup v2, in a virtual machine.

Emulation is slow, so only the hazards that lean most on the kernel and the cgroup run there; with
SPILLWAY_TEST_EXHAUSTIVE=1, they all do.
"""

import os
import shutil
import signal
from pathlib import Path

import pytest

from harness.checks import KnownFailure, known_failure_if
from harness.puppet import WITHOUT_SYS_RESOURCE, hazard_names
from harness.vm import PROCESSOR
from pager.guests import run_in_vm

CHECKS = Path(__file__).with_name("cgroup_v2.sh").read_text()
HAZARDS_BY_GUEST = [["clean_pages_dirtied", "fork_and_both_write", "mremap_grow_and_shrink",
                     "threads_make_bare_forks_at_once",
                     "unregister_what_was_never_registered",
                     "cold_shared_pages_outlive_the_child_that_wrote_them",
                     "cold_shared_pages_follow_advice_by_a_ring"],
                    ["flood_by_read", "shrink_while_moving_next_to_cold_pages", "one_large_populate",
                     "one_large_read", "move_shrinks_by_a_tail_that_is_not_mapped"],
                    ["threads_map_over_cold_pages", "fork_that_must_fail", "pagemap_shows_cold_pages",
                     "move_shrinks_by_a_tail_that_is_not_mapped_under_a_debugger"],
                    ["cold_shared_pages_follow_advice_by_pidfd", "a_pipe_sees_writes_after_vmsplice",
                     "seccomp_kills_on_privileged_calls", "exit_word_of_a_bare_thread_is_cleared"]]
SPLIT_DISCARD = ("STALL_TRIGGER=/tmp/stall LD_PRELOAD=/bin/libslow_reading.so spillway run --memory 32M "
                 "-- env -u LD_PRELOAD hazards {} 32")

PAUSE_IS_UNDONE = 17  # See owner_pauses_meanwhile().

pytestmark = pytest.mark.guest
slow = pytest.mark.skipif(not {"CI", "SPILLWAY_TEST_EXHAUSTIVE"} & set(os.environ),
                          reason="emulation takes minutes over it; set SPILLWAY_TEST_EXHAUSTIVE=1")


@pytest.fixture
def machine_can_page():
    """The guest can, whatever this machine is."""


def test_run_attach_and_kill():
    checks = ("killed_pager; attach_and_let_go; forks_while_being_listed; run_from_a_busy_cgroup; "
              "total_is_shown_and_enforced; loan_comes_and_goes; core_patterns; descriptor_limit_is_lifted")
    assert run_in_vm(CHECKS + checks) == 0


def test_a_process_that_may_make_no_thread_is_paged():
    assert run_in_vm(CHECKS + "thread_limit_is_lifted") == 0


def test_a_child_has_its_cold_pages_though_proc_mem_cannot_override_protections():
    assert run_in_vm(CHECKS + "hazard fork_and_both_write",
                     kernel_options="proc_mem.force_override=ptrace") == 0


def test_pages_above_47_bits_of_address_are_kept():
    assert run_in_vm(CHECKS + "grep -q la57 /proc/cpuinfo; hazard cold_pages_at_the_highest_addresses",
                     processor=f"{PROCESSOR},+la57") == 0


def test_a_discard_is_whole_though_its_mapping_is_split_meanwhile():
    hazards = ["discard_while_another_thread_splits_the_mapping",
               "discard_while_another_thread_splits_the_mapping_and_exits",
               "discard_over_a_hole_while_another_thread_splits_the_mapping",
               "discard_while_a_sharer_splits_the_mapping",
               "split_the_mapping_while_a_sharer_discards"]
    assert run_in_vm(" && ".join(map(SPLIT_DISCARD.format, hazards))) == 0


def test_so_is_the_next_though_its_thread_is_not_found_in_time():
    madvise, hazard = 28, "discard_while_another_thread_splits_the_mapping"
    assert run_in_vm(f"LATER_HIDDEN_CALL={madvise} " + SPLIT_DISCARD.format(hazard)) == 0


def test_so_is_one_under_a_debugger_or_by_a_ring_or_whose_thread_has_been_woken():
    madvise, hazard = 28, "discard_while_another_thread_splits_the_mapping"
    assert run_in_vm(" && ".join([
        "DEBUGGED=1 " + SPLIT_DISCARD.format(hazard),
        "DEBUGGED=1 PROTECT=1 " + SPLIT_DISCARD.format(hazard),
        SPLIT_DISCARD.format("discard_by_a_ring_while_another_thread_splits_the_mapping"),
        f"WOKEN_CALL={madvise} " + SPLIT_DISCARD.format("discard_between_two_unmappings_while_its_mapping_is_split"),
    ])) == 0


def test_locked_memory_can_grow_by_more_than_the_reserve_as_it_moves():
    assert run_in_vm(CHECKS + f"leaves_raised_limit_usable {64 << 20} spillway run --memory 64M -- "
                     "hazards locked_mapping_grows_by_more_than_the_reserve_as_it_moves 64") == 0


LOCKED_GROWTH = "GROWTH_MIB=32 timeout -s KILL 60 spillway run --memory 64M -- hazards {} 64"


def test_all_that_locked_memory_has_grown_by_is_resident_at_once():
    hazards = ["move_and_extend_a_locked_mapping", "sharer_moves_and_extends_a_locked_mapping"]
    late = 99
    script = "".join(f"began=$(date +%s) && {LOCKED_GROWTH.format(hazard)} || exit\n"
                     f"[ $(($(date +%s) - began)) -lt 20 ] || status={late}\n" for hazard in hazards)
    status = run_in_vm(f"status=0\n{script}exit $status")
    if status == late:
        pytest.xfail("bug 101: it stood still under the throttle, and took 20 s or more")
    assert status == 0


@slow
def test_a_paused_pager_only_costs_time():
    assert run_in_vm(CHECKS + "paused_pager") == 0


@slow
def test_a_resumed_pager_leaves_its_owners_pause_alone():
    assert run_in_vm(CHECKS + "owner_pauses_meanwhile") == 0


@slow
def test_it_does_so_though_its_watchdog_is_stopped_too():
    assert run_in_vm(CHECKS + "owner_pauses_meanwhile stop_the_watchdog") == 0


@slow
@pytest.mark.xfail(reason="bug 217: an owner who finds it frozen writes nothing",
                   raises=KnownFailure, strict=False)
def test_it_does_so_though_the_owner_has_found_it_paused():
    status = run_in_vm(CHECKS + "only_if_running=1; owner_pauses_meanwhile")
    known_failure_if(status == PAUSE_IS_UNDONE)
    assert status == 0


@slow
def test_a_large_read_outlasts_a_paused_pager():
    assert run_in_vm(CHECKS + "large_read_during_a_pause") == 0


def test_a_debugger_that_has_the_helper_gets_nothing_killed_at_the_limit():
    scene = "calls_fill_the_limit_twice_while_a_debugger_has_the_helper"
    assert run_in_vm(" && ".join(2 * [f"spillway run --memory 32M -- scenes {scene} 32"])) == 0


@pytest.mark.long
def test_nor_does_a_large_call_of_that_debugger_hang():
    scene = "one_call_of_a_debugger_that_has_the_helper_needs_more_than_the_limit"
    assert run_in_vm(f"spillway run --memory 32M -- scenes {scene} 32") == 0


@pytest.mark.long
@pytest.mark.xfail(reason="bugs 296 and 49: such a pager cannot keep the OOM killer off",
                   raises=KnownFailure, strict=False)
def test_nothing_is_killed_then_though_the_pager_lacks_cap_sys_resource():
    scene = "calls_fill_the_limit_twice_while_a_debugger_has_the_helper"
    status = run_in_vm(f"/bin/{' '.join(WITHOUT_SYS_RESOURCE)} spillway run --memory 32M -- scenes {scene} 32",
                       programs=[shutil.which(WITHOUT_SYS_RESOURCE[0])])
    known_failure_if(status == 128 + signal.SIGKILL)
    assert status == 0


def test_a_limit_can_be_rewritten_during_a_loan():
    assert run_in_vm(CHECKS + "limit_is_rewritten_during_a_loan") == 0


@pytest.mark.parametrize(
    "hazards", [[name] for name in hazard_names()] if "SPILLWAY_TEST_EXHAUSTIVE" in os.environ
    else HAZARDS_BY_GUEST, ids="+".join)
def test_hazards(hazards):
    assert run_in_vm(CHECKS + "".join(f"hazard {name}\n" for name in hazards)) == 0


@slow
@pytest.mark.lengthy
def test_pages_survive_the_kernel_compacting_memory():
    """Here because compacting is for the whole machine, which no test may do to its own."""
    assert run_in_vm("""
        while :; do echo 1 >/proc/sys/vm/compact_memory; done &
        spillway run --memory 32M -- rounds 64 150 & other=$!
        spillway run --memory 32M -- rounds 64 150 && wait $other &&
          grep -E 'pgmigrate_success [0-9]{4}' /proc/vmstat
        """) == 0


def test_no_program_keeps_its_immunity_from_the_oom_killer():
    assert run_in_vm("""
        score=$(spillway run --memory 64M -- keeps_immunity)
        echo "its score ends as $score"
        [ "$score" -ge 0 ]
        """) == 0


@slow
def test_a_server_outlasts_sockets_that_fill_its_limit():
    status = run_in_vm("""
        scenes clients_send_more_than_the_limit 32 &
        spillway run --memory 32M -- timeout -s KILL 90 scenes server_reads_late 32
        """)
    if status == 128 + signal.SIGKILL:
        pytest.xfail("bug 315: the sockets take the room of all its pages")
    assert status == 0
