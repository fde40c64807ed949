// Every page is parked, and the disk of one of its holders is far slower than the others'.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

// The parameter is the protection.
class OneSlowDisk : public testing::TestWithParam<const char*> {
 protected:
  static constexpr uint32_t kPages = 48 * kTestSlabPages;

  void SetUp() override {
    volume.machine().disk().limit = 0;
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
    slow = cluster.holders().front();
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.donor(i).reclaim(UINT64_MAX, [](const ReclaimReport&) {});
    }
    cluster.world().run_for(2s);
    ASSERT_EQ(cluster.lent_bytes(), 0);
    cluster.machine(slow).disk().latency = 200ms;
  }

  void read_for(Duration duration) {
    sim::World& world = cluster.world();
    for (const Instant end = world.now() + duration; world.now() < end; world.run_for(5ms)) {
      volume.start_read(CheckedVolume::range(world.random().below(kPages), 1));
    }
  }

  TestCluster cluster{{.donors = 7, .racks = 7}};
  CheckedVolume volume{cluster, GetParam()};
  size_t slow = 0;
};
INSTANTIATE_TEST_SUITE_P(ParkedReads, OneSlowDisk, testing::Values("2", "4+2"));

TEST_P(OneSlowDisk, HoldsUpNoRead) {
  read_for(30s);
  EXPECT_TRUE(volume.settle(50ms));
  EXPECT_LT(volume.longest_read() / 1ms, 50);
  EXPECT_EQ(volume.lost_pages(), 0);
}

TEST_P(OneSlowDisk, HoldsUpNoRepair) {
  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.donor(i).set_offer(i == slow ? 0 : kGiB);
  }
  cluster.world().run_for(2s);
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  EXPECT_TRUE(volume.read_all());
}

TEST_P(OneSlowDisk, IsStillReadWhenAnotherHolderIsLost) {
  read_for(2s);
  cluster.crash((slow + 1) % cluster.size());
  EXPECT_TRUE(volume.read_all(5min));
}

// Its donor is the emptiest, as after a reclaim, and so the first choice for new slabs.
TEST(SlowDisk, IsNotWhereARepairGoesOnWriting) {
  constexpr uint32_t kSlabPages = 32 * kTestSlabPages;
  TestCluster cluster({.donors = 5, .racks = 5, .slab_size = kSlabPages * kTestPageSize});
  CheckedVolume volume(cluster);
  cluster.donor(0).set_offer(0);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 16 * kSlabPages)));
  cluster.machine(0).disk().rate = kSlabPages * kTestPageSize / 8;
  cluster.donor(0).set_offer(kGiB);
  cluster.crash(cluster.holders().front());
  EXPECT_TRUE(volume.becomes_whole(15s));
  EXPECT_TRUE(volume.read_all());
}

TEST(SlowDisk, IsLeftForQuickOnesAlsoAfterAShortageOfRoom) {
  TestCluster cluster({.slabs_each = 0});
  CheckedVolume volume(cluster);
  volume.machine().disk().limit = 0;
  cluster.machine(0).disk().latency = 240ms;
  cluster.donor(0).set_offer(kGiB);
  cluster.donor(1).set_offer(kGiB);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 1)));
  cluster.machine(0).pause();
  ASSERT_FALSE(volume.write(CheckedVolume::range(0, 1), 2s));
  ASSERT_TRUE(volume.stats().waiting_for_room);
  cluster.machine(0).resume();
  ASSERT_TRUE(volume.settle());
  cluster.donor(2).set_offer(kGiB);
  for (uint32_t page = 0; page < 16; ++page) {
    ASSERT_TRUE(volume.write(CheckedVolume::range(page, 1)));
  }
  EXPECT_TRUE(volume.write(CheckedVolume::range(0, 1), 10ms));
}

}  // namespace
}  // namespace spillway
