// A donor acknowledges only what its disk has, and keeps that for as long as there is room.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace write_through_test {

constexpr uint32_t kSlabs = 10;
constexpr uint32_t kPages = kSlabs * kTestSlabPages;
const CheckedVolume::Pages kAll = CheckedVolume::range(0, kPages);

// Donors 0 and 1 hold everything, and the others have no room.
class TwoHolders : public testing::Test {
 protected:
  void SetUp() override {
    offer_elsewhere(0);
    ASSERT_TRUE(volume_.write(kAll));
  }

  void offer_elsewhere(uint64_t bytes) {
    cluster_.donor(2).set_offer(bytes);
    cluster_.donor(3).set_offer(bytes);
  }

  DonorStats stats(size_t donor = 0) { return cluster_.donor(donor).stats(); }
  sim::SimulatedDisk& disk(size_t donor) { return cluster_.machine(donor).disk(); }
  void run_for(Duration time) { cluster_.world().run_for(time); }

  TestCluster cluster_;
  CheckedVolume volume_{cluster_};
};

enum class Trouble { kSlow, kHung, kFailing };

class WriteThrough : public TwoHolders, public testing::WithParamInterface<Trouble> {
 protected:
  void set_trouble(size_t donor, bool on) {
    disk(donor).rate = on && GetParam() == Trouble::kSlow ? kTestPageSize / 8 : kGiB;
    disk(donor).writes_fail = on && GetParam() == Trouble::kFailing;
    disk(donor).set_hung(on && GetParam() == Trouble::kHung);
  }
};

INSTANTIATE_TEST_SUITE_P(Disk, WriteThrough,
                         testing::Values(Trouble::kSlow, Trouble::kHung, Trouble::kFailing));

TEST_P(WriteThrough, KeepsEveryPageAndTheDeadlineOfAReclaim) {
  set_trouble(0, true);
  ASSERT_TRUE(volume_.start_write(CheckedVolume::range(0, 8)));
  run_for(10ms);
  volume_.machine().pause();
  cluster_.crash(1);
  std::optional<ReclaimReport> report;
  cluster_.reclaim_all(0, report);
  ASSERT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_EQ(report->overdue_bytes + cluster_.machine(0).memory().used(), 0);
  set_trouble(0, false);
  volume_.machine().resume();
  ASSERT_TRUE(volume_.settle(2min));
  EXPECT_TRUE(volume_.read_all(2min));
  EXPECT_EQ(volume_.stats().pages_damaged, 0);
}

TEST_P(WriteThrough, SendsBorrowersAwayUntilTheDiskIsMended) {
  set_trouble(0, true);
  ASSERT_TRUE(volume_.write(CheckedVolume::range(0, 8)));
  offer_elsewhere(kGiB);
  ASSERT_TRUE(cluster_.world().run_until([&] { return stats().disk_unfit == 1; }, 6s));
  ASSERT_TRUE(cluster_.world().run_until([&] { return stats().lent_bytes == 0; }, 1min));
  set_trouble(0, false);
  EXPECT_TRUE(cluster_.world().run_until([&] { return stats().disk_unfit == 0; }, 2min));
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(WriteThrough, TrustsAFullDiskAgainOnceItIsMended) {
  disk(0).limit = 0;  // So that no slab which is released makes room.
  volume_.machine().disk().limit = 0;
  volume_.discard(CheckedVolume::range(0, kTestSlabPages / 2));
  set_trouble(0, true);
  ASSERT_TRUE(volume_.start_write(CheckedVolume::range(0, 8)));
  ASSERT_TRUE(cluster_.world().run_until([&] { return stats().disk_unfit == 1; }, 6s));
  set_trouble(0, false);
  EXPECT_TRUE(volume_.settle(2min));
  EXPECT_TRUE(cluster_.world().run_until([&] { return stats().disk_unfit == 0; }, 2min));
}

TEST_P(WriteThrough, TrustsADiskThatIsFullOfParkedSlabsAgainOnceItIsMended) {
  volume_.discard(CheckedVolume::range(0, kTestSlabPages / 2));
  set_trouble(0, true);
  ASSERT_TRUE(volume_.start_write(CheckedVolume::range(0, 8)));
  run_for(10ms);
  disk(0).limit = disk(0).used();
  volume_.machine().pause();
  run_for(20s);
  ASSERT_EQ(stats().disk_unfit, 1);
  set_trouble(0, false);
  EXPECT_TRUE(cluster_.world().run_until([&] { return stats().disk_unfit == 0; }, 2min));
  volume_.machine().resume();
}

TEST_P(WriteThrough, FreesASilentVolumesMemoryWithoutTheDisk) {
  set_trouble(0, true);
  volume_.machine().pause();
  run_for(20s);
  EXPECT_EQ(cluster_.machine(0).memory().used(), 0);
  volume_.machine().resume();
}

using LongPause = TwoHolders;

TEST_F(LongPause, CostsNothingWhileTheDisksHaveRoom) {
  volume_.machine().pause();
  run_for(25h);
  CheckedVolume other(cluster_);
  ASSERT_TRUE(other.write(kAll));
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(LongPause, GivesUpNoRoomEvenAfterAnHour) {
  volume_.machine().pause();
  disk(0).limit = disk(0).used();
  run_for(59min);
  const uint64_t parked = stats().parked_bytes;
  CheckedVolume other(cluster_);
  ASSERT_TRUE(other.write(CheckedVolume::range(0, 1)));
  EXPECT_EQ(stats().parked_bytes, parked);
  run_for(3min);
  EXPECT_EQ(stats().lent_bytes, 0);
  EXPECT_EQ(stats().parked_bytes, parked);
  cluster_.crash(1);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

using Restart = TwoHolders;

TEST_F(Restart, OfEveryHolderAtOnceLosesNothing) {
  for (const size_t donor : {0, 1}) {
    cluster_.stop(donor);
  }
  run_for(1min);
  for (const size_t donor : {0, 1}) {
    cluster_.start(donor);
  }
  ASSERT_TRUE(volume_.becomes_whole());
  run_for(10s);
  EXPECT_EQ(cluster_.parked_bytes(), 0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(Restart, WithAnOldDiskCountsForNothing) {
  cluster_.stop(0);
  volume_.machine().pause();
  for (auto& slab : disk(0).left) {
    std::ranges::rotate(slab.contents, slab.contents.begin() + kTestPageSize);
  }
  cluster_.start(0);
  cluster_.machine(1).pause();
  volume_.machine().resume();
  run_for(10s);
  EXPECT_EQ(volume_.stats().degraded_bytes, volume_.stored_bytes());
  cluster_.machine(1).resume();
  ASSERT_TRUE(volume_.becomes_whole(1min));
  cluster_.crash(1);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(Restart, LongAfterTheRepairLeavesNothingBehind) {
  cluster_.stop(0);
  offer_elsewhere(kGiB);
  run_for(1h);
  cluster_.start(0);
  EXPECT_GT(stats().parked_bytes, 0);
  run_for(10s);
  EXPECT_EQ(disk(0).used(), 0);
}

TEST(RestartOfAllSix, LosesNothingOfACodedVolumeAlthoughTwoDisksAreWiped) {
  TestCluster cluster({.donors = 6, .racks = 6});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(kAll));
  for (size_t i = 0; i < cluster.size(); ++i) {
    i < 2 ? cluster.crash(i) : cluster.stop(i);
    cluster.start(i);
  }
  EXPECT_TRUE(volume.read_all());
  EXPECT_TRUE(volume.becomes_whole());
}

}  // namespace write_through_test
}  // namespace spillway
