"""No page is given up because time has passed, or unasked while a process has it. See giving_up.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


def check(scenes, delay_us=0, settings="", **options):
    cluster = ["--delay-us", delay_us, "--set", f'engine = "swap"\ndisk_limit = 0\n{settings}']
    return run_checks("server_faults.sh", (HERE / "giving_up.sh").read_text() + scenes, "6.12", ["ublk"],
                      cluster=cluster, processors=2, **options)


def test_slow_reads_of_shared_pages_are_no_standstill():
    assert check("a_forked_jobs_pages_come_home", delay_us=8000, settings="swap_areas = 1") == 0


def test_only_force_takes_a_bystanders_pages():
    assert check("only_force_takes_a_bystanders_pages") == 0


def test_force_needs_the_servers_word_that_pages_are_out_of_reach():
    assert check("force_spares_the_pages_of_a_frozen_server; pages_that_nobody_has_are_given_up") == 0


def test_swap_off_waits_for_an_area_that_a_killed_command_is_turning_on():
    assert check("an_area_that_is_coming_on_is_waited_for") == 0


def test_cluster_down_refuses_beside_a_process_that_cannot_be_examined():
    assert check("a_waiting_process_holds_no_command_up") == 0


def test_a_file_that_is_open_through_an_overlay_is_not_given_up():
    assert check("a_file_on_an_overlay_is_in_use", modules=["overlay"]) == 0
