"""The promises hold through each storm, at a size that suits a small machine."""

import os
import subprocess

import pytest

from bench.storms.herd import herd
from bench.storms.rack import rack_loss
from bench.storms.reclaim import reclaim
from bench.storms.silence import lose_donor, silence_borrower
from harness import KIB, MIB, Host
from harness.checks import needs_root
from harness.network import cut_off


def assert_intact(figures):
    print(figures)
    assert (figures["wrong_pages"], figures["lost_pages"], figures["crashes"]) == (0, 0, 0)


@pytest.mark.alone
@pytest.mark.parametrize("other_holder", ["stays", "reclaims", "crashes"])
def test_reclaim_from_500_borrowers_a_tenth_of_them_paused(other_holder):
    figures = reclaim(500, 384 * KIB, slab=512 * KIB, other_holder=other_holder)
    assert_intact(figures)
    assert figures["resident_before_mib"] >= 250
    assert figures["resident_after_mib"] <= 32
    assert figures["seconds"] < (1 if other_holder == "stays" else 2)
    assert figures["seconds_until_whole"] < 30


@pytest.mark.long
@pytest.mark.timeout(900)
@pytest.mark.xfail(reason="bug 207: a repair gets only its share of the processors", strict=False)
def test_a_repair_keeps_its_time_on_starved_processors(cleanup):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:3])
    cleanup.callback(os.sched_setaffinity, 0, cores)
    for _ in range(30):
        loop = cleanup.enter_context(subprocess.Popen(
            ["bash", "-c", "while ((SECONDS < 900)); do :; done"], start_new_session=True))
        cleanup.callback(loop.kill)
    figures = reclaim(500, 384 * KIB, slab=512 * KIB, other_holder="crashes")
    assert_intact(figures)
    assert figures["seconds_until_whole"] < 30


@pytest.mark.alone
def test_both_holders_reclaim_gigabytes_that_paused_borrowers_have_just_written():
    figures = reclaim(10, 200 * MIB, slab=32 * MIB, paused_tenths=10, other_holder="reclaims")
    assert_intact(figures)
    assert figures["resident_after_mib"] <= 32
    assert figures["seconds"] < 2


@pytest.mark.alone
@pytest.mark.parametrize("fullness, reserve_percent", [(0.25, 10), (0.9, 0), (1.3, 0)])
def test_a_herd_spreads_by_free_memory_and_uses_the_disk_only_when_it_must(fullness, reserve_percent):
    figures = herd(hosts=40, racks=10, volumes=400, fullness=fullness, processes=2, reserve_percent=reserve_percent)
    assert_intact(figures)
    assert figures["least_share_slabs"] >= 20
    assert figures["most_over_share"] <= 2
    if fullness < 1:
        assert figures["share_on_disk"] == 0
    else:
        assert figures["share_on_disk"] > 0
        assert figures["pool_used"] > 0.9


@pytest.mark.lengthy
@pytest.mark.parametrize("fault", ["kill", "silence"])
def test_a_lost_rack_is_repaired_within_30_seconds(fault):
    figures = rack_loss(hosts=30, volumes=24, volume_size=12 * MIB, fault=fault, processes=2,
                        rate=400)
    assert_intact(figures)
    assert figures["repaired_pages"] > 0
    assert figures["seconds_until_whole"] < 30


@needs_root
@pytest.mark.alone
@pytest.mark.parametrize("fault", [Host.kill, Host.pause, cut_off])
def test_a_failed_donor_stalls_no_read_for_100_ms(fault):
    figures = lose_donor(fault)
    assert_intact(figures)
    assert figures["reads"] > 1000
    assert figures["longest_read_ms"] <= 100


@needs_root
@pytest.mark.idle
@pytest.mark.parametrize("fault", ["paused", "cut off"])
def test_a_borrower_silent_for_two_minutes_frees_its_memory_and_keeps_its_pages(fault):
    figures = silence_borrower(fault, 120)
    assert_intact(figures)
    assert figures["seconds_until_freed"] <= 30
    assert figures["parked_mib"] >= 4 * 32
