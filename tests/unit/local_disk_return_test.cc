// Pages leave the borrower's own disk once donors have room, however busy the volume is.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

class ReturnFromLocalDisk : public testing::Test {
 protected:
  static constexpr uint32_t kPages = 128 * kTestSlabPages;

  void SetUp() override {
    cluster.world().conditions.latency = 5ms;  // So that peak load is cheap to simulate.
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
    ASSERT_EQ(volume.stats().disk_bytes, volume.stored_bytes());
  }

  void offer(uint64_t slabs_each) {
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.donor(i).set_offer(slabs_each * kTestSlabSize);
    }
  }

  void work_at_peak_load(Duration duration) {
    sim::World& world = cluster.world();
    for (const Instant end = world.now() + duration; world.now() < end; world.run_for(2ms)) {
      volume.start_something(kPages);
    }
  }

  TestCluster cluster{{.slabs_each = 0}};
  CheckedVolume volume{cluster};
};

TEST_F(ReturnFromLocalDisk, IsOnTimeAtPeakLoad) {
  offer(1024);
  work_at_peak_load(20s);
  EXPECT_EQ(volume.stats().disk_bytes, 0);
  EXPECT_TRUE(volume.read_all());
}

TEST_F(ReturnFromLocalDisk, LetsNoNewPageIntoTheHolesThere) {
  for (uint32_t page = 0; page < kPages; page += 4) {
    volume.discard(CheckedVolume::range(page, 1));
  }
  offer(1024);
  ASSERT_TRUE(cluster.world().run_until([&] { return volume.stats().remote_bytes > 0; }, 5s));
  for (uint32_t page = kPages; page < kPages + kPages / 4; page += 4 * kTestSlabPages) {
    const uint64_t before = volume.stats().disk_bytes;
    ASSERT_TRUE(volume.write(CheckedVolume::range(page, 4 * kTestSlabPages)));
    ASSERT_LE(volume.stats().disk_bytes, before);
  }
}

TEST_F(ReturnFromLocalDisk, UsesThoseHolesAgainOnceDonorsAndDiskAreFull) {
  for (uint32_t page = 0; page < kPages; page += 4) {
    volume.discard(CheckedVolume::range(page, 1));
  }
  volume.machine().disk().limit = volume.machine().disk().used();
  offer(4);
  ASSERT_TRUE(cluster.world().run_until([&] { return volume.stats().remote_bytes > 0; }, 5s));
  EXPECT_TRUE(volume.write(CheckedVolume::range(kPages, kPages / 4), 1s));
  EXPECT_TRUE(volume.read_all());
}

}  // namespace
}  // namespace spillway
