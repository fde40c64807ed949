"""The kernel is never told that a page is lost while a good copy exists. See safe_pages.sh."""

import signal

import pytest

from harness.checks import KnownFailure, known_failure_if
from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest

SMALL_AREA = 'swap_areas = 1\nswap_size = "44M"'


def check(scenes, kernel="6.12", transport="ublk", settings=""):
    return run_checks("server_faults.sh", (HERE / "safe_pages.sh").read_text() + scenes, kernel, [transport],
                      cluster=["--slab", "4M", "--delay-us", "0", "--set", f'engine = "swap"\n{settings}'],
                      processors=2)


def test_swap_off_loses_no_page_that_is_only_late():
    scenes = "late_pages_are_not_lost; buffers_are_pinned; a_second_standby_leaves; force_outlasts_server_and_standby"
    assert check(scenes, settings="read_deadline_seconds = 1") == 0


@pytest.mark.parametrize("kernel, transport", [
    ("6.12", "ublk"), *(pytest.param(*pair, marks=pytest.mark.long) for pair in [("6.1", "nbd"), ("7.x", "loop")])])
def test_force_gives_up_only_what_is_out_of_reach(kernel, transport):
    assert check("force_spares_pages_within_reach", kernel, transport) == 0


def test_a_loop_device_is_refused_where_fuse_requests_time_out():
    assert check("a_fuse_timeout_is_refused", "7.x", "loop") == 0


@pytest.mark.parametrize("kernel, transport", [
    ("6.12", "ublk"),
    *(pytest.param(*pair, marks=pytest.mark.long) for pair in [("6.1", "nbd"), ("6.12", "loop"), ("7.x", "ublk")])])
def test_lost_pages_spare_the_pages_in_neighbouring_slots(kernel, transport):
    assert check("lost_pages_spare_their_neighbours", kernel, transport, SMALL_AREA) == 0


@pytest.mark.long
@pytest.mark.parametrize("kernel, transport", [
    ("6.12", "ublk"), ("6.1", "nbd"), ("6.12", "loop"),
    pytest.param("7.x", "ublk", marks=pytest.mark.xfail(
        raises=KnownFailure, strict=False, reason="bug 363: the kernel reads neighbouring slots in one request"))])
def test_neighbours_are_spared_before_the_server_knows_of_a_loss(kernel, transport):
    status = check("neighbours_are_spared_before_the_loss_is_known", kernel, transport, SMALL_AREA)
    known_failure_if(status == 128 + signal.SIGBUS)
    assert status == 0


def test_the_kernel_cannot_move_the_buffers_of_a_loop_device():
    """Bug 922."""
    assert check("buffers_are_pinned", transport="loop") == 0
