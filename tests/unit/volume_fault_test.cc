// A volume whose donors die, freeze, lie and reclaim.

#include <gtest/gtest.h>

#include <algorithm>

#include "support/checked_volume.h"
#include "volume/release_message.h"

namespace spillway {
namespace volume_fault_test {

constexpr uint32_t kPages = 10 * kTestSlabPages;
const CheckedVolume::Pages kAll = CheckedVolume::range(0, kPages);

class Faults : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override { ASSERT_TRUE(volume_.write(kAll)); }

  void work_for(Duration duration) {
    for (const Instant end = world_.now() + duration; world_.now() < end; world_.run_for(2ms)) {
      volume_.start_something(kPages);
    }
  }

  // The donor that has served the most reads.
  size_t busiest() {
    EXPECT_TRUE(volume_.read_all());
    return std::ranges::max(cluster_.holders(), {},
                            [this](size_t i) { return cluster_.donor(i).stats().read_bytes; });
  }

  void expect_no_stall_or_loss() {
    work_for(5s);
    EXPECT_TRUE(volume_.becomes_whole());
    EXPECT_TRUE(volume_.read_all());
    EXPECT_EQ(volume_.lost_pages(), 0);
    EXPECT_LT(volume_.longest_read(), 100ms);
    EXPECT_LT(volume_.longest_write(), 100ms);
    EXPECT_EQ(volume_.stats().disk_bytes, 0);
  }

  TestCluster cluster_{{.donors = 16, .racks = 8}};
  sim::World& world_ = cluster_.world();
  CheckedVolume volume_{cluster_, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Volume, Faults, testing::Values("2", "3", "4+2"));

TEST_P(Faults, AKilledDonor) {
  cluster_.crash(busiest());
  expect_no_stall_or_loss();
}

TEST_P(Faults, AFrozenDonor) {
  const size_t victim = busiest();
  cluster_.machine(victim).pause();
  expect_no_stall_or_loss();
  cluster_.machine(victim).resume();
  world_.run_for(5s);
  EXPECT_EQ(cluster_.lent_bytes(), volume_.stats().leased_bytes);
}

TEST_P(Faults, ADonorThatHearsButIsNotHeard) {
  world_.cut(cluster_.machine(busiest()), volume_.machine());
  expect_no_stall_or_loss();
}

TEST_P(Faults, ADonorRestartedEmpty) {
  cluster_.start(busiest());
  expect_no_stall_or_loss();
}

TEST_P(Faults, ARackThatFallsSilent) {
  const size_t rack = busiest() % 8;
  cluster_.machine(rack).set_isolated(true);
  cluster_.machine(rack + 8).set_isolated(true);
  expect_no_stall_or_loss();
}

TEST_P(Faults, OneDonorAfterAnother) {
  for (int i = 0; i < 6; ++i) {
    cluster_.crash(cluster_.holders()[0]);
    ASSERT_TRUE(volume_.becomes_whole());
  }
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(Faults, ADonorThatFlipsBits) {
  for (auto& slab : cluster_.machine(busiest()).memory().slabs()) {
    for (size_t at = 0; at < slab.size(); at += kTestPageSize) {
      slab[at] ^= std::byte{1};
    }
  }
  EXPECT_TRUE(volume_.read_all());
  EXPECT_GT(volume_.stats().pages_damaged, 0);
  expect_no_stall_or_loss();
}

TEST_P(Faults, ADonorThatReturnsOldPages) {
  auto& slabs = cluster_.machine(busiest()).memory().slabs();
  const auto old = slabs;
  ASSERT_TRUE(volume_.write(kAll) && volume_.write(kAll));
  std::copy_n(old.begin(), std::min(old.size(), slabs.size()), slabs.begin());
  expect_no_stall_or_loss();
}

TEST_P(Faults, ADonorThatReturnsOtherPages) {
  for (auto& slab : cluster_.machine(busiest()).memory().slabs()) {
    std::ranges::rotate(slab, slab.begin() + kTestPageSize);
  }
  EXPECT_TRUE(volume_.read_all());
  EXPECT_GT(volume_.stats().pages_damaged, 0);
}

TEST_P(Faults, EveryCopyDamagedIsAVisibleLoss) {
  for (const size_t holder : cluster_.holders()) {
    for (auto& slab : cluster_.machine(holder).memory().slabs()) {
      std::ranges::fill(slab, std::byte{0});
    }
  }
  EXPECT_FALSE(volume_.read_all());
  EXPECT_EQ(volume_.lost_pages(), kPages);
}

TEST_P(Faults, EveryCopyGoneIsAVisibleLossAndTheVolumeGoesOn) {
  for (const size_t holder : cluster_.holders()) {
    cluster_.start(holder);
  }
  EXPECT_FALSE(volume_.read_all(1s));
  EXPECT_EQ(volume_.lost_pages(), kPages);
  EXPECT_EQ(volume_.stats().lost_bytes, volume_.stored_bytes());
  ASSERT_TRUE(volume_.write(kAll));
  EXPECT_TRUE(volume_.read_all());
  EXPECT_TRUE(volume_.becomes_whole());
}

TEST_P(Faults, ACutOffBorrowerWaitsAndLosesNothing) {
  volume_.machine().set_isolated(true);
  ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 64)));
  world_.run_for(30s);
  EXPECT_EQ(cluster_.lent_bytes(), 0);
  world_.run_for(90s);
  volume_.machine().set_isolated(false);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(volume_.lost_pages(), 0);
  EXPECT_TRUE(volume_.becomes_whole());
  world_.run_for(5s);
  EXPECT_EQ(cluster_.parked_bytes(), 0);
}

TEST_P(Faults, APausedBorrowerFindsItsPagesParked) {
  volume_.machine().pause();
  world_.run_for(30s);
  EXPECT_EQ(cluster_.lent_bytes(), 0);
  world_.run_for(90s);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
  EXPECT_TRUE(volume_.becomes_whole());
}

TEST_P(Faults, AShortPauseOfTheBorrowerStartsNoRepair) {
  ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 64)));
  world_.run_for(1us);
  volume_.machine().pause();
  world_.run_for(10s);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.becomes_whole());
  EXPECT_EQ(volume_.stats().pages_repaired, 0);
}

TEST_P(Faults, ADeadBorrowersSlabsAreParkedUntilItsDeathIsReported) {
  const VolumeCredential credential = volume_.volume().credential();
  const std::vector<Address> donors = volume_.volume().donors();
  volume_.crash();
  world_.run_for(30s);
  EXPECT_EQ(cluster_.lent_bytes(), 0);
  EXPECT_GT(cluster_.parked_bytes(), 0);
  const auto message = ReleaseMessage::send(volume_.machine().environment(), {TestCluster::kSecret},
                                            credential, donors, 1s, [] {});
  world_.run_for(1s);
  EXPECT_EQ(cluster_.parked_bytes(), 0);
}

TEST(ParkGrace, EndsADeadBorrowersSlabsThoughNobodyReportsItsDeath) {
  TestCluster cluster({.donor = {.park_grace = 1h}});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(kAll));
  volume.crash();
  cluster.world().run_for(30s);
  EXPECT_EQ(cluster.lent_bytes(), 0);
  EXPECT_GT(cluster.parked_bytes(), 0);
  cluster.world().run_for(1h);
  EXPECT_EQ(cluster.parked_bytes(), 0);
}

TEST_P(Faults, AReclaimOfASpareCopyNeedsNoDisk) {
  const size_t victim = busiest();
  cluster_.machine(victim).disk().set_hung(true);
  std::optional<ReclaimReport> report;
  cluster_.reclaim_all(victim, report);
  work_for(20ms);
  ASSERT_TRUE(report);
  EXPECT_EQ(report->overdue_bytes, 0);
  EXPECT_EQ(cluster_.machine(victim).memory().used(), 0);
  expect_no_stall_or_loss();
}

TEST_P(Faults, AllHoldersReclaimAtOnce) {
  std::vector<std::optional<ReclaimReport>> reports(cluster_.size());
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.reclaim_all(i, reports[i]);
  }
  work_for(2s);
  EXPECT_TRUE(
      std::ranges::all_of(reports, [](auto& one) { return one && one->overdue_bytes == 0; }));
  EXPECT_EQ(cluster_.lent_bytes(), 0);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(volume_.lost_pages(), 0);
}

TEST_P(Faults, AReclaimWhileTheBorrowerIsPaused) {
  volume_.machine().pause();
  std::vector<std::optional<ReclaimReport>> reports(cluster_.size());
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.reclaim_all(i, reports[i]);
  }
  world_.run_for(1s);
  EXPECT_EQ(cluster_.lent_bytes(), 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(Faults, NothingCountsAsWholeWhileAConnectionIsBeingRemade) {
  const size_t victim = busiest();
  cluster_.crash(victim);
  cluster_.start(victim);
  cluster_.machine(victim).pause();
  world_.run_for(100ms);
  EXPECT_GT(volume_.stats().degraded_bytes, 0);
}

TEST_P(Faults, ConfirmedFiguresShowAHostThatHasLostPowerAtOnce) {
  const auto confirmed_degraded_bytes = [this] {
    std::optional<VolumeStats> stats;
    volume_.volume().confirm_stats(500ms, [&](const VolumeStats& figures) { stats = figures; });
    EXPECT_TRUE(world_.run_until([&] { return stats.has_value(); }, 600ms));
    return stats.value().degraded_bytes;
  };
  EXPECT_EQ(confirmed_degraded_bytes(), 0);
  const size_t victim = busiest();
  cluster_.machine(victim).set_isolated(true);
  cluster_.crash(victim);
  EXPECT_GT(confirmed_degraded_bytes(), 0);
}

TEST_P(Faults, PagesAreUnreachableOnlyWhileTooManyOfTheirDonorsAreSilent) {
  cluster_.machine(busiest()).pause();
  EXPECT_FALSE(world_.run_until([&] { return volume_.stats().unreachable_bytes > 0; }, 10s));
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.machine(i).pause();
  }
  world_.run_for(10s);
  EXPECT_EQ(volume_.stats().unreachable_bytes, volume_.stored_bytes());
  EXPECT_EQ(volume_.stats().lost_bytes, 0);
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.machine(i).resume();
  }
  EXPECT_TRUE(world_.run_until([&] { return volume_.stats().unreachable_bytes == 0; }, 5s));
}

TEST_P(Faults, PagesLackASpareBeforeTheyAreUnreachable) {
  EXPECT_EQ(volume_.stats().spareless_bytes, 0);
  bool lacked_a_spare = false;
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.crash(i);
    world_.run_for(5ms);
    const VolumeStats stats = volume_.stats();
    EXPECT_TRUE(stats.unreachable_bytes == 0 || lacked_a_spare);
    EXPECT_GE(stats.spareless_bytes, stats.unreachable_bytes + stats.lost_bytes);
    lacked_a_spare |= stats.spareless_bytes != 0;
  }
  EXPECT_TRUE(lacked_a_spare);
}

TEST_P(Faults, DrainingNeverLowersProtection) {
  const size_t victim = busiest();
  cluster_.donor(victim).drain();
  const auto is_drained = [&] {
    EXPECT_EQ(volume_.stats().degraded_bytes, 0);
    return cluster_.donor(victim).stats().lent_bytes == 0;
  };
  EXPECT_TRUE(world_.run_until(is_drained, 5s));
  EXPECT_TRUE(volume_.read_all());
}

TEST(Repair, SavesWhatIsLeftOfAStripeThatCannotBeDecodedAndLetsItsDonorsDrain) {
  TestCluster cluster({.donors = 16, .racks = 8});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kTestSlabPages)));
  const std::vector<size_t> holders = cluster.holders();
  const auto survivors = std::span(holders).subspan(3);
  for (const size_t victim : std::span(holders).first(3)) {
    cluster.start(victim);
  }
  ASSERT_FALSE(volume.read_all());
  const uint64_t lost = volume.lost_pages();
  ASSERT_LT(lost, kTestSlabPages);

  for (const size_t survivor : survivors) {
    cluster.donor(survivor).drain();
  }
  cluster.world().run_for(10s);
  for (const size_t survivor : survivors) {
    EXPECT_EQ(cluster.donor(survivor).stats().lent_bytes, 0);
    cluster.start(survivor);
  }
  EXPECT_FALSE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 2 * lost);
  EXPECT_EQ(volume.stats().lost_bytes, lost * kTestPageSize);
}

TEST(Repair, IsOnTimeUnderLoadWhenRoundTripsSlowDownAfterItHasBegun) {
  constexpr uint32_t kManyPages = 128 * kMiB / kPageSize;
  TestCluster cluster({.slab_size = 32 * kMiB / kPageSize * kTestPageSize});
  sim::World& world = cluster.world();
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kManyPages)));

  cluster.crash(cluster.holders().front());
  ASSERT_TRUE(world.run_until([&] { return volume.stats().pages_repaired > 0; }, 5s));
  world.conditions.latency = 15ms;
  for (const Instant end = world.now() + 25s; world.now() < end; world.run_for(20ms)) {
    volume.start_read(CheckedVolume::range(0, 1));
  }
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
}

TEST(Drain, IsOnTimeUnderLoadWhenRoundTripsSlowDownAfterItHasBegun) {
  constexpr uint32_t kManyPages = 128 * kMiB / kPageSize;
  TestCluster cluster({.slab_size = 32 * kMiB / kPageSize * kTestPageSize});
  sim::World& world = cluster.world();
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kManyPages)));

  Donor& leaver = cluster.donor(cluster.holders().front());
  leaver.drain();
  ASSERT_TRUE(world.run_until([&] { return volume.stats().pages_moved > 0; }, 5s));
  world.conditions.latency = 15ms;
  for (const Instant end = world.now() + 25s; world.now() < end; world.run_for(20ms)) {
    volume.start_read(CheckedVolume::range(0, 1));
  }
  EXPECT_EQ(leaver.stats().lent_bytes, 0);
}

// As many pages as in a gibibyte, and as many to a slab and a second as by default.
TEST(Repair, IsOnTimeUnderLoadWhenRoundTripsTakeMilliseconds) {
  constexpr uint64_t kScale = kPageSize / kTestPageSize;
  constexpr uint32_t kManyPages = kGiB / kPageSize;
  TestCluster cluster({.slab_size = 32 * kMiB / kScale});
  sim::World& world = cluster.world();
  VolumeOptions options = cluster.volume_options();
  options.repair_rate /= kScale;
  CheckedVolume volume(cluster, options);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kManyPages)));

  world.conditions.latency = 2ms;
  cluster.crash(cluster.holders().front());
  for (const Instant end = world.now() + 15s; world.now() < end; world.run_for(20ms)) {
    volume.start_read(CheckedVolume::range(0, 1));
  }
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  EXPECT_GT(volume.stats().pages_repaired, kManyPages / 2);
}

}  // namespace volume_fault_test
}  // namespace spillway
