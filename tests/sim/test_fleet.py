"""The fleet's storms, simulated at a size that takes seconds."""

import pytest

from bench.fleet import ENGINES, simulate

SMALL = ("--hosts=120", "--racks=12", "--containers=60", "--spill=1G")


def assert_intact(figures):
    audit = figures["audit"]
    assert audit["read_gb"] > 50
    assert (audit["wrong_pages"], audit["lost_pages"], audit["failed_page_outs"]) == (0, 0, 0)


@pytest.mark.parametrize("protection", ["2", "3", "4+2"])
def test_one_storm_after_another(protection):
    figures = simulate(*SMALL, f"--protection={protection}",
                       events="herd exposure reclaim reclaim-tenth rack audit")
    assert_intact(figures)
    assert figures["herd"]["most_on_disk_gb"] == 0
    assert figures["exposure"]["one_rack"]["chance_of_loss"] == 0
    assert (figures["exposure"]["rack_and_one_host"]["chance_of_loss"] > 0) == (protection == "2")
    for storm in ("reclaim", "reclaim-tenth"):
        assert figures[storm]["longest_reclaim_seconds"] < 2
    for storm in ("reclaim", "reclaim-tenth", "rack"):
        assert figures[storm]["most_degraded_gb"] > 0
        assert figures[storm]["seconds_until_whole"] < 30


def test_a_donor_takes_back_40_gb_from_500_borrowers():
    figures = simulate(*SMALL, events="reclaim-500 audit")
    assert figures["audit"]["read_gb"] > 40
    assert (figures["audit"]["wrong_pages"], figures["audit"]["lost_pages"]) == (0, 0)
    storm = figures["reclaim-500"]
    assert (storm["borrowers"], storm["paused_borrowers"], storm["overdue_gb"]) == (500, 50, 0)
    assert storm["freed_gb"] > 40
    assert storm["longest_reclaim_seconds"] < 2
    assert storm["seconds_until_whole"] < 30


def test_a_rack_lost_during_a_herd():
    figures = simulate(*SMALL, events="herd-and-rack audit")
    assert_intact(figures)
    assert figures["herd-and-rack"]["rack"]["seconds_until_whole"] < 30


def test_strained_disks_do_not_scatter_a_volume():
    """Each donor of a volume costs a connection, and a renewal every two seconds."""
    figures = simulate("--hosts=60", "--racks=6", "--containers=75", "--spill=2G", events="herd calm")
    assert figures["calm"]["donors_a_container"] < 25


def test_rerouted_writes_do_not_choke_a_saturated_uplink():
    """Each rack's containers offer five times what its uplink carries."""
    figures = simulate("--hosts=40", "--racks=20", "--containers=160", "--spill=1G", events="herd")
    least_seconds = 2 * figures["herd"]["stored_gb"] / (40 * 25 / 8 / 4)
    assert figures["herd"]["seconds"] < 4 * least_seconds


def test_hosts_that_page_at_the_engines_rates():
    figures = simulate("--hosts=48", "--racks=6", "--containers=60", "--spill=1G", *ENGINES,
                       events="herd paging rack audit")
    assert_intact(figures)
    assert figures["paging"]["mb_out_a_container_a_second"] > 115
    assert figures["paging"]["mb_in_a_container_a_second"] > 200
    assert figures["rack"]["seconds_until_whole"] < 30


def test_reads_stay_within_their_racks():
    figures = simulate("--hosts=80", "--racks=5", "--containers=100", "--spill=2G", *ENGINES,
                       events="herd paging cut-rack")
    assert figures["herd"]["balance"]["most_over_share"] < 2
    assert figures["paging"]["uplinks_used"] < 0.25
    assert figures["cut-rack"]["pages_read"] >= 0.99 * figures["cut-rack"]["pages_asked_for"] > 0


@pytest.mark.timeout(900)  # The code's run takes a slow processor four minutes. Its limits are in simulated time.
@pytest.mark.parametrize("protection", ["2", "4+2"])
def test_a_lost_zone_takes_no_page_of_the_survivors(protection):
    assert_intact(simulate(*SMALL, "--zones=2", f"--protection={protection}",
                           events="herd zone calm audit"))


@pytest.mark.long
def test_a_code_is_repaired_in_time_when_a_tenth_of_the_donors_reclaim():
    figures = simulate("--hosts=100", "--racks=10", "--containers=125", "--protection=4+2",
                       events="herd reclaim-tenth")
    assert figures["reclaim-tenth"]["seconds_until_whole"] < 30
