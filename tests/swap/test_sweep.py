"""Donors are rid of the pages that the kernel has freed without a discard, and of no others."""

from functools import partial

import pytest

from harness.checks import KnownFailure
from swap.guests import expect_in_time, run_checks

pytestmark = pytest.mark.guest

on_every_kernel = pytest.mark.parametrize("kernel", ["6.1", "6.12", "7.x"])
on_one_kernel_unless_long = pytest.mark.parametrize(
    "kernel", ["6.12", *(pytest.param(kernel, marks=pytest.mark.long) for kernel in ("6.1", "7.x"))])
may_take_long = pytest.mark.xfail(raises=KnownFailure, reason="bug 380: a busy machine needs over 240 s for it")
ONE_PROCESSOR = {"processors": 1, "instruction_ns": 8}


def run(kernel, commands, **guest):
    return run_checks("sweep.sh", f"{commands}; conclude", kernel, ["nbd" if kernel == "6.1" else "ublk"],
                      memory="1G", cluster=["--slab", "256K", "--delay-us", "0", "--set", 'engine="swap"'], **guest)


# There the two containers share nearly every cluster of slots.
def expect_in_time_on_one_processor(kernel, scene):
    expect_in_time(partial(run, kernel, scene, **ONE_PROCESSOR), may_fall_behind=False)


@may_take_long
@pytest.mark.lengthy
@pytest.mark.timeout(960)
@on_every_kernel
@pytest.mark.parametrize("kind, meanwhile", [("anonymous", "true"), ("memfd", "replace_server")])
def test_a_killed_containers_pages_leave_the_donors_within_30_seconds(kernel, kind, meanwhile):
    scene = f"forbid_pages_as_large_as_a_cluster; kill_one_of_two {kind} {meanwhile}; expect_swept 2000"
    expect_in_time_on_one_processor(kernel, scene)


# How many of them the kernel discards, and how many it leaves to a sweep, is a matter of chance.
@may_take_long
@pytest.mark.timeout(960)
@pytest.mark.repeats
@pytest.mark.parametrize("kernel, kind, meanwhile", [
    *((kernel, "anonymous", "true") for kernel in ("6.1", "6.12", "7.x")),
    ("6.12", "memfd", "replace_server"),
    *(pytest.param(kernel, "memfd", "replace_server", marks=pytest.mark.long) for kernel in ("6.1", "7.x"))])
def test_so_do_its_huge_pages(kernel, kind, meanwhile):
    expect_in_time_on_one_processor(kernel, f"kill_one_of_two {kind} {meanwhile}; expect_swept 0")


@pytest.mark.long
@pytest.mark.timeout(960)
@pytest.mark.xfail(raises=KnownFailure, reason="bug 380: one slow processor is too little for server and donors")
def test_so_they_do_on_a_processor_four_times_as_slow():
    scene = "forbid_pages_as_large_as_a_cluster; kill_one_of_two memfd replace_server"
    expect_in_time(partial(run, "6.12", scene, processors=1, instruction_ns=32))


@on_every_kernel
def test_pages_that_were_being_written_at_the_kill_give_up_their_slots(kernel):
    assert run(kernel, "kill_while_writes_wait", **ONE_PROCESSOR) == 0


@on_one_kernel_unless_long
@pytest.mark.parametrize("scene", ["kill_while_its_memory_is_held", "kill_its_run_while_writes_wait"])
def test_a_jobs_cgroup_is_reclaimed_until_its_slots_are_free(kernel, scene):
    assert run(kernel, scene, **ONE_PROCESSOR) == 0


@on_one_kernel_unless_long
def test_dead_pages_leave_where_the_kernel_cannot_be_swept(kernel):
    # It counts lines of the kernel's log, which NBD floods.
    assert run(kernel, "kill_one_of_two_without_a_sweep", processors=2, kernel_options="log_buf_len=16M") == 0


@pytest.mark.long
@pytest.mark.timeout(660)
def test_they_leave_though_the_donors_were_paused_for_over_a_minute():
    assert run("6.12", "kill_one_of_two_during_a_long_pause", processors=2, seconds=600) == 0


@on_one_kernel_unless_long
def test_pages_of_a_removed_cgroup_give_up_their_slots(kernel):
    assert run(kernel, "remove_cgroup_while_writes_wait", **ONE_PROCESSOR) == 0


@on_every_kernel
def test_constant_sweeping_under_hard_paging_changes_no_byte(kernel):
    assert run(kernel, "page_hard_while_others_die; expect_swept 2000",
               kernel_options="SPILLWAY_DEBUG_SWEEP_OFTEN=1") == 0
