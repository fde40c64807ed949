// Pages that wait for a donor's disk hold up no others.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway::hung_parked_disk_test {

constexpr uint32_t kPages = 16 * kTestSlabPages;

// The first kPages are parked on donor 1, and as many more are in donor 2's memory. Their other
// copies have died with donor 0.
class LastCopiesParked : public testing::Test {
 protected:
  void SetUp() override {
    cluster.donor(0).set_offer(kGiB);
    cluster.donor(1).set_offer(kPages * kTestPageSize);
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
    cluster.donor(2).set_offer(kGiB);
    ASSERT_TRUE(volume.write(CheckedVolume::range(kPages, kPages)));
    ASSERT_TRUE(cluster.world().run_until([&] { return volume.stats().disk_bytes == 0; }, 30s));
    volume.machine().pause();
    cluster.donor(3).set_offer(kGiB);
    cluster.crash(0);
    cluster.reclaim_all(1, report);
    cluster.world().run_for(2s);
    volume.machine().resume();
  }

  TestCluster cluster{{.slabs_each = 0}};
  CheckedVolume volume{cluster};
  std::optional<ReclaimReport> report;
};

TEST_F(LastCopiesParked, OnAHungDiskHoldUpNoOtherRepair) {
  cluster.machine(1).disk().set_hung(true);
  cluster.world().run_for(10s);
  EXPECT_EQ(volume.stats().degraded_bytes, kPages * kTestPageSize);
  cluster.crash(2);
  cluster.machine(1).disk().set_hung(false);
  EXPECT_TRUE(volume.read_all());
}

TEST_F(LastCopiesParked, OnAHungDiskHoldUpNoOtherRead) {
  cluster.machine(1).disk().set_hung(true);
  for (uint32_t page = 0; page < 1000; ++page) {
    ASSERT_TRUE(volume.start_read(CheckedVolume::range(page, 1)));
  }
  ASSERT_TRUE(volume.start_read(CheckedVolume::range(kPages, 1)));
  cluster.world().run_for(2s);
  EXPECT_EQ(volume.stats().pages_in, 1);
  cluster.machine(1).disk().set_hung(false);
  EXPECT_TRUE(volume.read_all());
}

TEST_F(LastCopiesParked, AreRepairedThoughReadsKeepTheDiskBusy) {
  cluster.machine(1).disk().latency = 20ms;
  sim::World& world = cluster.world();
  for (const Instant end = world.now() + 30s; world.now() < end; world.run_for(20ms)) {
    for (uint32_t page = 0; page < kPages; page += 64) {
      volume.start_read(CheckedVolume::range(page, 1));
    }
  }
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
}

}  // namespace spillway::hung_parked_disk_test
