// A donor never holds more in memory alone than its `unsaved_limit`, which a reclaim parks in time.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway::unsaved_limit_test {

constexpr uint32_t kSlabs = 60;
constexpr uint32_t kPages = kSlabs * kTestSlabPages;
constexpr uint64_t kDiskRate = 6 * kTestSlabSize;  // Ten seconds for all of it.
constexpr uint64_t kLimit = 5 * kTestSlabSize;

CheckedVolume::Pages all_pages() {
  return CheckedVolume::range(0, kPages);
}

// Donors 0 and 1 hold everything, and the others have no room.
class UnsavedLimit : public testing::Test {
 protected:
  void SetUp() override { offer_elsewhere(0); }

  void offer_elsewhere(uint64_t bytes) {
    cluster_.donor(2).set_offer(bytes);
    cluster_.donor(3).set_offer(bytes);
  }

  // Returns how long it took until both had all their memory.
  Duration reclaim_both_from_a_paused_volume() {
    volume_.machine().pause();
    const Instant start = cluster_.world().now();
    std::array<std::optional<ReclaimReport>, 2> reports;
    cluster_.reclaim_all(0, reports[0]);
    cluster_.reclaim_all(1, reports[1]);
    const auto is_done = [&](size_t donor) {
      return reports[donor] && cluster_.machine(donor).memory().used() == 0;
    };
    EXPECT_TRUE(cluster_.world().run_until([&] { return is_done(0) && is_done(1); }, 1min));
    volume_.machine().resume();
    return cluster_.world().now() - start;
  }

  DonorStats stats() { return cluster_.donor(0).stats(); }
  sim::SimulatedDisk& disk(size_t donor) { return cluster_.machine(donor).disk(); }

  TestCluster cluster_{
      {.donor = {.reserve_percent = 0, .unsaved_limit = kLimit}, .disk_rate = kDiskRate}};
  CheckedVolume volume_{cluster_};
};

TEST_F(UnsavedLimit, LetsBothHoldersReclaimWhatWasJustWritten) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  EXPECT_GT(stats().delayed_writes, 0);
  EXPECT_LT(reclaim_both_from_a_paused_volume(), 1600ms);
  EXPECT_TRUE(volume_.read_all(1min));
}

TEST_F(UnsavedLimit, DoesNotGiveUpOnASlowDiskThatIsKeptBusy) {
  for (uint32_t first = 0; first < kPages; first += kMaxBatchPages) {
    while (!volume_.start_write(CheckedVolume::range(first, kMaxBatchPages))) {
      cluster_.world().run_for(5ms);
      ASSERT_EQ(stats().disk_unfit, 0);
    }
  }
}

TEST_F(UnsavedLimit, SavesAgainWhatChangedUnderASave) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  for (int i = 0; i < 3000; ++i) {
    volume_.start_something(2 * kTestSlabPages);
    cluster_.world().run_for(5ms);
  }
  ASSERT_TRUE(volume_.settle());
  EXPECT_LT(reclaim_both_from_a_paused_volume(), 1600ms);
  EXPECT_TRUE(volume_.read_all(1min));
}

TEST_F(UnsavedLimit, KeepsRewritesWithinItOffTheDisk) {
  for (int second = 0; second < 60; ++second) {
    ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kTestSlabPages)));
    cluster_.world().run_for(1s);
  }
  EXPECT_EQ(stats().saved_bytes, 0);
}

TEST_F(UnsavedLimit, IsNeverPassed) {
  for (int i = 0; i < 3000; ++i) {
    volume_.start_something(kPages);
    cluster_.world().run_for(5ms);
    ASSERT_LE(stats().unsaved_bytes, kLimit);
  }
  EXPECT_GT(stats().saved_bytes, kLimit);
}

TEST_F(UnsavedLimit, IsNotKeptFullByQuietSlabs) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  EXPECT_EQ(stats().unsaved_bytes, kLimit);
  cluster_.world().run_for(1min);
  EXPECT_LE(stats().unsaved_bytes, kLimit / 4 * 3);
}

TEST_F(UnsavedLimit, AnswersReadsAtOnceWhileWritesWaitForTheDisk) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  for (uint32_t first = kPages; first < 2 * kPages; first += kMaxBatchPages) {
    while (!volume_.start_write(CheckedVolume::range(first, kMaxBatchPages))) {
      ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 1)));
      cluster_.world().run_for(5ms);
    }
  }
  EXPECT_GT(volume_.longest_write(), 500ms);
  EXPECT_LT(volume_.longest_read(), 1ms);
}

TEST_F(UnsavedLimit, IsLeftByAVolumeThatKeepsRewritingIfOtherDisksAreQuicker) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  disk(2).rate = disk(3).rate = kGiB;
  offer_elsewhere(kGiB);
  cluster_.world().run_for(1s);  // It rests after each search that finds no quicker disk.
  const uint64_t before = stats().written_bytes;
  for (uint32_t first = 0; first < kPages; first += kTestSlabPages) {
    volume_.discard(CheckedVolume::range(first, kTestSlabPages / 2));
  }
  for (uint32_t first = 0; first < kPages; first += kTestSlabPages) {
    ASSERT_TRUE(volume_.write(CheckedVolume::range(first, kTestSlabPages / 2)));
  }
  EXPECT_LT(stats().written_bytes - before, 5 * kTestSlabSize);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(UnsavedLimit, IsLeftAtOnceWhenQuickerDisksGetRoom) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  disk(2).rate = disk(3).rate = kGiB;
  offer_elsewhere(kGiB);
  const uint64_t before = stats().written_bytes;
  for (uint32_t first = 0; first < kPages; first += kTestSlabPages) {
    volume_.discard(CheckedVolume::range(first, kTestSlabPages / 2));
  }
  for (uint32_t first = 0; first < kPages; first += kTestSlabPages) {
    ASSERT_TRUE(volume_.write(CheckedVolume::range(first, kTestSlabPages / 2)));
  }
  const uint64_t written = stats().written_bytes - before;
  ASSERT_TRUE(volume_.read_all());
  ASSERT_LT(written, 6 * kTestSlabSize);
  if (written >= 5 * kTestSlabSize) {
    GTEST_SKIP() << "bug 2211: it leaves up to half a second later";
  }
}

TEST_F(UnsavedLimit, DoesNotMakeAVolumeLeaseMoreIfAllDisksAreSlow) {
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kPages / 2), 1min));
  }
  EXPECT_LT(stats().lent_bytes, (kSlabs / 2 + 10) * kTestSlabSize);
}

TEST_F(UnsavedLimit, IsLateRatherThanLosePagesWhenTheDiskHasJustTurnedSlow) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  disk(0).rate = disk(1).rate = kDiskRate / 10;
  EXPECT_GT(reclaim_both_from_a_paused_volume(), 2s);
  EXPECT_EQ(stats().late_reclaims, 1);
  disk(0).rate = disk(1).rate = kGiB;
  EXPECT_TRUE(volume_.read_all(1min));
}

TEST_F(UnsavedLimit, AnswersByTheDeadlineAndLosesNothingWhenOneHolderReclaimsOnAHungDisk) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  disk(0).set_hung(true);
  volume_.machine().pause();
  std::optional<ReclaimReport> report;
  cluster_.reclaim_all(0, report);
  ASSERT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_GT(report->overdue_bytes, 0);
  volume_.machine().resume();
  cluster_.world().run_for(2s);
  EXPECT_EQ(cluster_.machine(0).memory().used(), 0);
  EXPECT_TRUE(volume_.read_all(1min));
}

TEST_F(UnsavedLimit, IsLateOnlyWithTheUnsavedSlabsWhenBothHoldersReclaimOnHungDisks) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  save_everything(cluster_, volume_);
  disk(0).set_hung(true);
  disk(1).set_hung(true);
  // Holes are first choice once they are a quarter of a slab.
  volume_.discard(CheckedVolume::range(0, kTestSlabPages / 2));
  ASSERT_TRUE(volume_.write(CheckedVolume::range(0, 4)));
  cluster_.world().after(2s, [this] { EXPECT_EQ(cluster_.lent_bytes(), 2 * kTestSlabSize); });
  cluster_.world().after(3s, [this] {
    disk(0).set_hung(false);
    disk(1).set_hung(false);
  });
  EXPECT_LT(reclaim_both_from_a_paused_volume(), 4s);
  EXPECT_TRUE(volume_.read_all(1min));
  EXPECT_EQ(volume_.stats().pages_damaged, 0);

  // The repair ends, and leaves nothing on the donors' disks.
  offer_elsewhere(kGiB);
  cluster_.world().run_for(30s);
  EXPECT_EQ(volume_.stats().lost_bytes, 0);
  EXPECT_EQ(volume_.stats().degraded_bytes, 0);
  EXPECT_EQ(stats().parked_bytes, 0);
}

TEST_F(UnsavedLimit, HearsReleasesBehindWritesThatWaitForASlowDisk) {
  disk(0).rate = disk(1).rate = kGiB;
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  save_everything(cluster_, volume_);
  disk(0).rate = kDiskRate / 10;
  const uint64_t delayed_before = stats().delayed_writes;
  for (int i = 0; stats().delayed_writes == delayed_before; ++i) {
    ASSERT_LT(i, 10'000);
    volume_.start_something(kPages);
    cluster_.world().run_for(1ms);
  }
  ASSERT_EQ(stats().disk_unfit, 0);
  std::optional<ReclaimReport> report;
  cluster_.reclaim_all(0, report);
  ASSERT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 1min));
  EXPECT_LT(report->took, 500ms);
  EXPECT_TRUE(volume_.read_all(1min));
}

TEST_F(UnsavedLimit, IsNotHurtByADiskThatFillsUp) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  disk(0).limit = disk(1).limit = 0;
  EXPECT_LT(reclaim_both_from_a_paused_volume(), 1600ms);
  EXPECT_TRUE(volume_.read_all(1min));
}

TEST_F(UnsavedLimit, LendsNoMoreThanThereIsRoomToPark) {
  disk(0).limit = 3 * kTestSlabSize;
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  EXPECT_EQ(stats().lent_bytes, 3 * kTestSlabSize);
}

TEST_F(UnsavedLimit, SendsBorrowersAwayFromAFailingDiskUntilItIsMended) {
  ASSERT_TRUE(volume_.write(all_pages(), 1min));
  offer_elsewhere(kGiB);
  disk(0).writes_fail = true;
  volume_.discard(CheckedVolume::range(kPages / 2, kTestSlabPages / 2));  // Room in a saved slab.
  ASSERT_TRUE(volume_.start_write(CheckedVolume::range(kPages / 2, 1)));
  ASSERT_TRUE(cluster_.world().run_until([&] { return stats().disk_unfit == 1; }, 1s));
  ASSERT_TRUE(cluster_.world().run_until([&] { return stats().lent_bytes == 0; }, 1min));
  cluster_.world().run_for(10s);
  EXPECT_EQ(stats().disk_unfit, 1);
  disk(0).writes_fail = false;
  EXPECT_TRUE(cluster_.world().run_until([&] { return stats().disk_unfit == 0; }, 2s));
}

TEST_F(UnsavedLimit, DoesNotLetAHungDiskStopPageOuts) {
  disk(0).set_hung(true);
  ASSERT_TRUE(volume_.write(CheckedVolume::range(0, 8)));
  offer_elsewhere(kGiB);
  EXPECT_TRUE(volume_.write(all_pages(), 30s));
  EXPECT_EQ(stats().disk_unfit, 1);
}

// Each of two donors has ten seconds' worth unsaved. One crashes, and the other reclaims.
TEST(LargeUnsavedLimit, KeepsASmallLoanOffTheDiskAndMakesAReclaimLate) {
  const DonorOptions options{.unsaved_limit = 64 * kTestSlabSize};
  TestCluster cluster({.donors = 2, .donor = options, .disk_rate = kDiskRate});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(all_pages()));
  EXPECT_EQ(cluster.donor(0).stats().saved_bytes + cluster.donor(0).stats().delayed_writes, 0);
  volume.machine().pause();
  cluster.crash(1);
  std::optional<ReclaimReport> report;
  cluster.reclaim_all(0, report);
  ASSERT_TRUE(cluster.world().run_until([&] { return report.has_value(); }, 2s));
  ASSERT_TRUE(cluster.world().run_until([&] { return cluster.lent_bytes() == 0; }, 10s));
  volume.machine().resume();
  EXPECT_EQ(cluster.donor(0).stats().late_reclaims, 1);
  EXPECT_TRUE(volume.read_all(1min));
}

// With room to gather them on disk, and without.
class ScatteredPages : public testing::TestWithParam<bool> {};

TEST_P(ScatteredPages, AreSavedWithoutTheirBlocksIfThereIsRoomToGatherThem) {
  constexpr uint32_t kSlabPages = 1023;  // No multiple of a real page, so that blocks are small.
  constexpr uint64_t kSize = kSlabPages * kTestPageSize;
  TestCluster cluster(
      {.donors = 2, .slabs_each = 1, .slab_size = kSize, .donor = {.unsaved_limit = kGiB}});
  cluster.machine(0).disk().limit = GetParam() ? 4 * kSize : kSize;
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kSlabPages)));
  save_everything(cluster, volume);
  CheckedVolume::Pages every_third;
  for (uint32_t page = 0; page < kSlabPages; page += 3) {
    every_third.push_back(PageNumber{page});
  }
  volume.discard(every_third);
  ASSERT_TRUE(volume.write(every_third));

  volume.machine().pause();
  cluster.crash(1);
  const uint64_t before = cluster.donor(0).stats().saved_bytes;
  std::optional<ReclaimReport> report;
  cluster.reclaim_all(0, report);
  ASSERT_TRUE(cluster.world().run_until([&] { return report.has_value(); }, 2s));
  constexpr uint64_t kGathered = kSize / 3 * 5 / 4;  // A quarter is counted for their neighbours.
  EXPECT_NEAR(cluster.donor(0).stats().saved_bytes - before, GetParam() ? kGathered : kSize,
              kSize / 20.0);
  volume.machine().resume();
  EXPECT_TRUE(volume.read_all());
}

INSTANTIATE_TEST_SUITE_P(Room, ScatteredPages, testing::Bool());

TEST(PartialReclaim, AsksForOtherSlabsInPlaceOfThoseThatAHungDiskHasNotSaved) {
  TestCluster cluster({.donors = 2, .donor = {.unsaved_limit = kGiB}});
  std::list<CheckedVolume> volumes;
  for (int i = 0; i < 5; ++i) {
    ASSERT_TRUE(volumes.emplace_back(cluster).write(CheckedVolume::range(0, 1)));
  }
  ASSERT_TRUE(volumes.back().read_all());  // Which makes it the last that its primary would ask.
  const size_t primary = cluster.donor(0).stats().read_bytes > 0 ? 0 : 1;
  cluster.machine(primary).disk().set_hung(true);
  for (CheckedVolume& volume : volumes) {
    volume.machine().pause();
  }
  volumes.back().machine().resume();
  std::optional<ReclaimReport> report;
  cluster.donor(primary).reclaim(kTestSlabSize, [&](const ReclaimReport& done) { report = done; });
  ASSERT_TRUE(cluster.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_EQ(report->overdue_bytes, 0);
}

TEST(Rescue, GetsTheUnsavedPagesAwayWhileReadsOfParkedOnesWaitForAHungDisk) {
  constexpr uint32_t kSlabPages = 8 * kMaxBatchPages;
  TestCluster cluster({.slab_size = kSlabPages * kTestPageSize, .donor = {.unsaved_limit = kGiB}});
  cluster.donor(2).set_offer(0);
  cluster.donor(3).set_offer(0);
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kSlabPages)));
  save_everything(cluster, volume);
  ASSERT_TRUE(volume.write(CheckedVolume::range(kSlabPages, kSlabPages)));
  cluster.donor(2).set_offer(kGiB);
  cluster.donor(3).set_offer(kGiB);
  cluster.machine(0).disk().set_hung(true);
  // The saved slab is parked, and its repair begins, before the volume gives up on the other
  // holder.
  cluster.machine(1).set_isolated(true);
  cluster.crash(1);
  std::optional<ReclaimReport> report;
  cluster.reclaim_all(0, report);
  ASSERT_TRUE(cluster.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_EQ(report->overdue_bytes, 0);
  cluster.machine(0).disk().set_hung(false);
  EXPECT_TRUE(volume.read_all(1min));
}

TEST(DonorWithoutADisk, LendsAndHandsLastCopiesOn) {
  TestCluster cluster({.donor = {.has_disk = false}});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 4 * kTestSlabPages)));
  const std::vector<size_t> holders = cluster.holders();
  cluster.crash(holders[0]);
  std::optional<ReclaimReport> report;
  cluster.reclaim_all(holders[1], report);
  ASSERT_TRUE(cluster.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_EQ(report->overdue_bytes + cluster.machine(holders[1]).disk().used(), 0);
  EXPECT_TRUE(volume.read_all());
}

}  // namespace spillway::unsaved_limit_test
