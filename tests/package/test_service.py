"""The package's units under a real systemd. Each scene is a function in the script that is named."""

import pytest

from harness.checks import KnownFailure
from package.under_systemd import check_scene

pytestmark = [pytest.mark.guest, pytest.mark.long]


@pytest.mark.parametrize("scene", [
    "start_busy_job; busy_job_survives 10 reload",
    "start_busy_job; busy_job_survives 3 stop_reload_and_start",
    "start_busy_job; pause_agent; busy_job_survives 3 reload",
    "start_busy_job; pause_agent; busy_job_survives 40 systemctl set-property --runtime job MemorySwapMax=320M",
    "start_busy_job; systemctl freeze spillway; busy_job_survives 1 timeout 20 systemctl set-property --runtime job CPUWeight=50",
    "a_limit_that_is_set_during_a_stop_stays",
    "a_job_of_run_is_paged_after_a_stop_and_a_start"])
def test_a_paged_job_keeps_its_owners_limits_and_lives(scene):
    check_scene("owners_limits.sh", scene)


@pytest.mark.parametrize("scene", ["swap_goes_off_after change_socket_and_stop", "swap_goes_off_after fail_to_start",
                                   "a_host_with_swap_of_its_own_keeps_it"])
def test_the_swap_has_a_unit_of_its_own(scene):
    check_scene("stopping.sh", scene)


@pytest.mark.parametrize("before", ["systemctl set-property spillway.slice MemoryMax=64M", "end_agent",
                                    "have_a_stop_refused"])
def test_a_shutdown_turns_swap_off_before_the_network(before):
    check_scene("shutdown.sh", f"swap_is_off_before_the_network_after {before}")


@pytest.mark.parametrize("scene", ["with_dead_donors", "with_a_job_that_stops_after_spillway", "with_a_pod",
                                   "with_dead_donors_and_a_job_among_the_services"])
def test_a_shutdown_does_not_wait_for_pages_that_nobody_wants(scene):
    """Bug 1080."""
    check_scene("late_shutdown.sh", scene)


def test_a_shutdown_takes_no_page_from_a_job_that_still_runs():
    """Bug 1231."""
    check_scene("late_shutdown.sh", "with_a_job_that_outlasts_the_services")


def test_a_shutdown_takes_no_page_from_a_service_that_maps_a_left_file():
    """Bug 1231."""
    check_scene("late_shutdown.sh", "with_a_service_that_maps_a_left_file")


@pytest.mark.parametrize("scene", ["service_returns_after_all_of_it_is_killed",
                                   "agent_returns_while_donors_are_silent"])
def test_systemd_replaces_an_agent_that_is_killed_while_a_job_pages_hard(scene):
    check_scene("killed_service.sh", scene)


@pytest.mark.parametrize("kernel, file_system", [("6.1", "ramfs"), ("6.12", "tmpfs")])
def test_only_a_stop_takes_slabs_out_of_memory(kernel, file_system):
    check_scene("restart_keeps_slabs.sh", f"restart_keeps_slabs {file_system}", kernel)


def test_the_daemon_set_leaves_the_program_while_swap_is_on():
    """Bug 1216."""
    check_scene("node_uninstall.sh", "uninstall_leaves_no_swap_on STOP")


def test_udev_does_not_keep_swap_on_nbd_waiting():
    """Bug 1278."""
    check_scene("nbd_under_udev.sh", "swap_is_soon_on true", kernel="6.1")


def test_a_trial_pages_no_bystander():
    """Bug 991."""
    check_scene("trial.sh", "a_trial_pages_no_bystander")


def test_a_trial_on_cgroup_v1_pages_no_bystander():
    """Bug 991."""
    check_scene("trial_on_v1.sh", "a_trial_pages_no_bystander", kernel="6.1",
                kernel_options="systemd.unified_cgroup_hierarchy=0")


@pytest.mark.parametrize("scene", [
    "sizes_hold_after systemctl daemon-reload", "callers_limits_hold_beside_other_processes",
    "job_counts_towards_its_callers_unit",
    pytest.param("service_can_be_reloaded", marks=pytest.mark.xfail(
        raises=KnownFailure, reason="bug 1040: a cgroup that passes a controller down can take no process"))])
def test_run_in_a_unit_without_delegation(scene):
    check_scene("daemon_reload.sh", scene)


@pytest.mark.parametrize("scene", ["job_runs_under", "job_keeps_the_ban_on_addresses_under"])
def test_run_in_a_unit_that_may_not_call_bpf(scene):
    check_scene("filtered_caller.sh", f"start_host; {scene} '@system-service @mount'")


def test_a_job_that_leaves_a_closed_session_keeps_its_arguments():
    """Bug 2009."""
    check_scene("closed_session.sh", "arguments_arrive_unchanged")


def test_a_jobs_output_is_in_its_units_log():
    check_scene("jobs_log.sh", "output_is_in_the_units_log")
