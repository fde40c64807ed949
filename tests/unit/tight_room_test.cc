// Writes, repairs and drains when the obvious place for their pages is not to be had.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace tight_room_test {

constexpr uint32_t kPages = 4 * kTestSlabPages;
const CheckedVolume::Pages kAll = CheckedVolume::range(0, kPages);

void offer_everywhere(TestCluster& cluster, uint64_t bytes) {
  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.donor(i).set_offer(bytes);
  }
}

TEST(HungDisk, WritesThatWaitForItGoToDonorsOnceTheyHaveRoom) {
  TestCluster cluster({.slabs_each = 0});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  volume.machine().disk().set_hung(true);
  EXPECT_FALSE(volume.write(CheckedVolume::range(8, kPages), 5s));
  EXPECT_EQ(volume.stats().unreachable_bytes, 8 * kTestPageSize);
  offer_everywhere(cluster, kGiB);
  EXPECT_TRUE(volume.settle());

  volume.machine().disk().set_hung(false);
  EXPECT_TRUE(volume.read_all());
  cluster.world().run_for(15s);
  EXPECT_EQ(volume.machine().disk().used(), 0);
}

// The volume is at its borrow limit, and has no disk.
class BorrowLimit : public testing::Test {
 protected:
  void SetUp() override {
    options_.borrow_limit = 2 * kPages * kTestPageSize;
    volume_.emplace(cluster_, options_).machine().disk().limit = 0;
    ASSERT_TRUE(volume_->write(kAll));
  }

  TestCluster cluster_{{.donors = 6, .racks = 6}};
  VolumeOptions options_ = cluster_.volume_options();
  std::optional<CheckedVolume> volume_;
};

TEST_F(BorrowLimit, StopsNoRepairThoughPageOutsWaitForRoom) {
  ASSERT_TRUE(volume_->start_write(CheckedVolume::range(kPages, 64)));
  for (int losses = 0; losses < 3; ++losses) {
    cluster_.crash(cluster_.holders()[0]);
    ASSERT_TRUE(volume_->becomes_whole());
    EXPECT_LE(volume_->stats().leased_bytes, options_.borrow_limit);
  }
  volume_->volume().set_limits({kGiB, Duration::max(), Duration::max()});
  EXPECT_TRUE(volume_->read_all());
}

TEST_F(BorrowLimit, StopsNoRepairOnceLowered) {
  volume_->volume().set_limits({options_.borrow_limit / 4, Duration::max(), Duration::max()});
  cluster_.crash(cluster_.holders()[0]);
  ASSERT_TRUE(volume_->becomes_whole());
  EXPECT_LE(volume_->stats().leased_bytes, options_.borrow_limit);
  EXPECT_TRUE(volume_->read_all());
}

TEST_F(BorrowLimit, StopsNoDrainThoughPageOutsWaitForRoom) {
  ASSERT_TRUE(volume_->start_write(CheckedVolume::range(kPages, 64)));
  cluster_.world().run_for(1s);
  Donor& leaver = cluster_.donor(cluster_.holders()[0]);
  leaver.drain();
  EXPECT_TRUE(cluster_.world().run_until([&] { return leaver.stats().lent_bytes == 0; }, 20s));
  EXPECT_LE(volume_->stats().leased_bytes, options_.borrow_limit);
}

TEST(Drain, WaitsRatherThanLeavePagesOnLocalDiskAlone) {
  TestCluster cluster({.donors = 3, .racks = 3});
  cluster.donor(1).set_offer(0);
  cluster.donor(2).set_offer(0);
  CheckedVolume volume(cluster, "2+3");
  ASSERT_TRUE(volume.write(kAll));
  cluster.donor(0).drain();
  cluster.world().run_for(20s);
  EXPECT_GE(cluster.donor(0).stats().lent_bytes, volume.stored_bytes());

  cluster.donor(2).set_offer(kGiB);
  cluster.world().run_for(20s);
  EXPECT_EQ(cluster.donor(0).stats().lent_bytes, 0);
}

TEST(SlabSize, DonorsThatLendAnotherAreNotUsed) {
  for (const uint64_t size : {kTestSlabSize / 4, kTestSlabSize * 4}) {
    TestCluster cluster;
    VolumeOptions options = cluster.volume_options();
    options.slab_size = size;
    CheckedVolume volume(cluster, options);
    ASSERT_TRUE(volume.write(kAll));
    EXPECT_EQ(volume.stats().disk_bytes, volume.stored_bytes());
    EXPECT_EQ(cluster.lent_bytes(), 0);
    EXPECT_TRUE(volume.read_all());
  }
}

}  // namespace tight_room_test
}  // namespace spillway
