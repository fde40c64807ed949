"""Neither the watchdog nor `run` kills a program that does not deserve it. See wrong_kills.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


@pytest.mark.parametrize("scenes, memory", [
    pytest.param("page_cache_is_recycled", "2G", id="page_cache", marks=pytest.mark.long),
    pytest.param("pages_of_zeros_leave", "640M", id="zeros"),
    pytest.param("a_hog_has_no_main_thread", "640M", id="hog")])
def test_the_watchdog_spares_the_innocent(scenes, memory):
    settings = "disk_limit = 0" if "hog" in scenes else ""
    commands = (HERE / "shortage.sh").read_text() + (HERE / "wrong_kills.sh").read_text()
    commands += f"start_lone_host '{settings}'; {scenes}"
    assert run_checks("real_host.sh", commands, "6.12", ["ublk"], cluster=None, memory=memory, processors=2) == 0


@pytest.mark.parametrize("kernel, transport", [("6.12-generic", "ublk"), ("6.1", "nbd")])
def test_what_the_kernel_can_drop_does_not_count_toward_the_total(kernel, transport):
    """Bugs 824, 825 and 826."""
    commands = """
        cd /var/tmp
        killed=
        try() { spillway run --memory 32M --total $2 -- memory_habits $1 20 || killed="$killed $1"; }
        try names 33M
        try lazily 44M
        try unmap 44M
        [ -z "$killed" ] || fail "these have not ended well:$killed"
    """
    assert run_checks("jobs.sh", commands, kernel, [transport], cluster=["--set", 'engine = "swap"'], processors=2) == 0
