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

  TestCluster cluster{{.slabs_each = 0, .donor = {.reserve_percent = 0}}};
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

// The same with a code: donors 1 to 5 have parked the first kPages, and 6 to 10 have the rest.
class LastPartsParked : public testing::Test {
 protected:
  static constexpr uint32_t kBatch = 64;

  void SetUp() override {
    volume.machine().disk().limit = 0;
    cluster.donor(0).set_offer(kGiB);
    for (const uint32_t half : {0, 1}) {
      for (size_t i = 1; i <= 5; ++i) {
        cluster.donor(size_t{5} * half + i)
            .set_offer((kPages / 4 + kTestSlabPages) * kTestPageSize);
      }
      ASSERT_TRUE(volume.write(CheckedVolume::range(half * kPages, kPages)));
    }
    volume.machine().pause();
    cluster.crash(0);
    for (size_t i = 1; i <= 5; ++i) {
      cluster.reclaim_all(i, report);
    }
    cluster.world().run_for(2s);
    volume.volume().set_candidates(std::make_shared<std::vector<Candidate>>());  // No repair.
    volume.machine().resume();
  }

  void read_the_parked() {
    for (uint32_t page = 0; page < kPages; page += kBatch) {
      ASSERT_TRUE(volume.start_read(CheckedVolume::range(page, kBatch)));
    }
  }

  TestCluster cluster{{.donors = 11, .racks = 11, .slabs_each = 0}};
  CheckedVolume volume{cluster, "4+2"};
  std::optional<ReclaimReport> report;
};

TEST_F(LastPartsParked, OnHungDisksHoldUpNoOtherDecoding) {
  cluster.machine(1).disk().set_hung(true);
  cluster.machine(2).disk().set_hung(true);
  read_the_parked();
  cluster.world().run_for(10s);
  const uint64_t before = volume.stats().pages_in;
  ASSERT_TRUE(volume.start_read(CheckedVolume::range(2 * kPages - kBatch, kBatch)));
  cluster.world().run_for(2s);
  EXPECT_EQ(volume.stats().pages_in - before, kBatch);
  cluster.machine(1).disk().set_hung(false);
  cluster.machine(2).disk().set_hung(false);
  EXPECT_TRUE(volume.read_all());
}

TEST_F(LastPartsParked, AreAllReadFromDisksThatCrawl) {
  cluster.machine(1).disk().latency = 1500ms;
  cluster.machine(2).disk().latency = 1500ms;
  read_the_parked();
  EXPECT_TRUE(volume.settle(5min));
  EXPECT_EQ(volume.lost_pages(), 0);
}

}  // namespace spillway::hung_parked_disk_test
