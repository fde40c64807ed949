"""When the areas' queues merge requests, and how much they can hold. See queues.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


def long(*values):
    return pytest.param(*values, marks=pytest.mark.long)


def check(scene, kernel, transport, settings, *cluster, **options):
    return run_checks("server_faults.sh", (HERE / "queues.sh").read_text() + scene, kernel, [transport],
                      cluster=["--delay-us", "0", *cluster, "--set", settings], processors=2, **options)


@pytest.mark.parametrize("kernel, transport", [("6.12", "ublk"), long("6.1", "nbd"), long("6.12", "loop")])
def test_requests_are_merged_only_while_every_page_has_a_spare_copy(kernel, transport):
    settings = 'swap_areas = 1\nprotection = "2"\ndisk_limit = "0"'
    assert check("merging_stops_with_the_last_spare", kernel, transport, settings, "--hosts", "3") == 0


@pytest.mark.timeout(960)  # Reading everything back takes a slow emulator minutes.
@pytest.mark.parametrize("kernel, transport, areas", [
    ("6.12", "ublk", 16), long("6.12", "ublk", 4), long("6.12", "loop", 7), long("6.1", "nbd", 16),
    long("7.x", "ublk", 16), long("7.x", "nbd", 1), long("7.x", "loop", 16)])
def test_the_queues_hold_64_mib_at_most(kernel, transport, areas):
    settings = f"swap_areas = {areas}\npage_whole_host = true"
    assert check("writes_under_way_are_bounded 48 4", kernel, transport, settings,
                 "--lend", "1G", memory="3G", seconds=900, kernel_options="transparent_hugepage=never") == 0


def test_doctor_reports_a_larger_queue_and_a_kernel_without_throttling():
    assert check("doctor_checks_the_queues", "6.12", "ublk", "swap_areas = 8") == 0
