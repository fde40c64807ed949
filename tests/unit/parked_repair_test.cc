// Repair and its accounts, when donors' disks are slow, busy or bad.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

// All holders reclaim while the volume is paused, and then offer their memory again.
void park_everything(TestCluster& cluster, CheckedVolume& volume, uint64_t offer = kGiB) {
  volume.machine().pause();
  std::vector<std::optional<ReclaimReport>> reports(cluster.size());
  const std::vector<size_t> holders = cluster.holders();
  for (const size_t i : holders) {
    cluster.reclaim_all(i, reports[i]);
  }
  cluster.world().run_for(2s);
  for (const size_t i : holders) {
    cluster.donor(i).set_offer(offer);
  }
  volume.machine().resume();
}

template <typename Change>
void for_each_disk(TestCluster& cluster, Change change) {
  for (size_t i = 0; i < cluster.size(); ++i) {
    change(cluster.machine(i).disk());
  }
}

TEST(LostBytes, CountsWhatDisksFailToReadUntilTheyAreMended) {
  TestCluster cluster({.donors = 6, .racks = 6});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kTestSlabPages)));
  for_each_disk(cluster, [](sim::SimulatedDisk& disk) { disk.reads_fail = true; });
  park_everything(cluster, volume);
  EXPECT_FALSE(volume.read_all());
  EXPECT_EQ(volume.stats().lost_bytes, volume.stored_bytes());

  cluster.world().run_for(30s);
  for_each_disk(cluster, [](sim::SimulatedDisk& disk) { disk.reads_fail = false; });
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.stats().lost_bytes, 0);
}

// Three of six holders lack the latest writes: the first few are torn, and the others are dead.
class ThreeBadHolders : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(LostBytes, ThreeBadHolders, testing::Values(1, 2, 3));

TEST_P(ThreeBadHolders, CountAsSoonAsAReadHasFailed) {
  TestCluster cluster({.donors = 6, .racks = 6, .donor = {.unsaved_limit = kGiB}});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kMaxBatchPages)));
  save_everything(cluster, volume);
  for (size_t i = 0; i < 3; ++i) {
    cluster.machine(i).disk().set_hung(true);
  }
  ASSERT_TRUE(volume.write(CheckedVolume::range(kMaxBatchPages, kMaxBatchPages)));
  for (size_t i = 0; i < GetParam(); ++i) {
    cluster.stop(i);
    cluster.start(i);
  }
  for (size_t i = GetParam(); i < 3; ++i) {
    cluster.crash(i);
  }
  park_everything(cluster, volume);
  for_each_disk(cluster, [](sim::SimulatedDisk& disk) { disk.set_hung(false); });
  EXPECT_FALSE(volume.read_all(1min));
  EXPECT_GE(volume.stats().lost_bytes, volume.lost_pages() * kTestPageSize);
}

// How long each disk takes for one request.
class SteadilySlowDisks : public testing::TestWithParam<Duration> {};
INSTANTIATE_TEST_SUITE_P(ParkedReads, SteadilySlowDisks, testing::Values(3s, 6s, 25s));

TEST_P(SteadilySlowDisks, CostOnlyTime) {
  constexpr uint32_t kPages = 24;
  TestCluster cluster({.donors = 2, .racks = 2});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  for_each_disk(cluster, [](sim::SimulatedDisk& disk) { disk.latency = GetParam(); });
  park_everything(cluster, volume, 0);
  for (uint32_t page = 0; page < kPages; ++page) {
    ASSERT_TRUE(volume.start_read(CheckedVolume::range(page, 1)));
  }
  EXPECT_TRUE(volume.settle(4 * kPages * GetParam()));
  EXPECT_EQ(volume.lost_pages(), 0);
}

TEST(ParkedReads, GoOnThoughThousandsWaitForOneSlowDisk) {
  constexpr uint32_t kBatches = 32;
  TestCluster cluster({.donors = 2, .racks = 2, .slabs_each = 4 * kMaxBatchPages});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kMaxBatchPages * kTestSlabPages)));
  for_each_disk(cluster, [](sim::SimulatedDisk& disk) { disk.latency = 6s; });
  park_everything(cluster, volume, 0);
  for (uint32_t batch = 0; batch < kBatches; ++batch) {
    CheckedVolume::Pages one_in_each_slab;
    for (uint32_t slab = 0; slab < kMaxBatchPages; ++slab) {
      one_in_each_slab.push_back(PageNumber{slab * kTestSlabPages + batch});
    }
    ASSERT_TRUE(volume.start_read(one_in_each_slab));
  }
  cluster.world().run_for(19s);
  EXPECT_GT(volume.stats().pages_in, 0);
}

TEST(Repair, OfManyParkedStripesIsOnTimeWhileReadsQueueAtTheDisks) {
  constexpr uint32_t kPages = 24 * 4 * kTestSlabPages;
  TestCluster cluster({.donors = 12, .racks = 12});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  park_everything(cluster, volume);
  for_each_disk(cluster, [](sim::SimulatedDisk& disk) { disk.latency = 20ms; });
  sim::World& world = cluster.world();
  uint32_t page = 0;
  for (const Instant end = world.now() + 12s; world.now() < end; world.run_for(5ms)) {
    page = (page + 1031) % kPages;
    volume.start_read(CheckedVolume::range(page, 1));
  }
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
}

TEST(Repair, DecodesInBatchesWhileAProgramCompetesForTheRows) {
  constexpr uint32_t kPages = 64 * kTestSlabPages;
  TestCluster cluster({.donors = 8, .racks = 8, .slab_size = kPages * kTestPageSize});
  CheckedVolume volume(cluster, "4+2");
  for (uint32_t page = 0; page < kPages; ++page) {  // So that all lie on the first member.
    ASSERT_TRUE(volume.write(CheckedVolume::range(page, 1)));
  }
  const Address first = volume.volume().placement().front().donors.front();
  for (size_t i = 0; i < cluster.size(); ++i) {
    if (cluster.donor(i).address() == first) {
      cluster.crash(i);
    }
  }
  park_everything(cluster, volume);
  for_each_disk(cluster, [](sim::SimulatedDisk& disk) { disk.latency = 20ms; });
  sim::World& world = cluster.world();
  uint32_t page = 0;
  for (const Instant end = world.now() + 20s; world.now() < end; world.run_for(30ms)) {
    page = (page + 1031) % kPages;
    volume.start_read(CheckedVolume::range(page, 1));
  }
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
}

TEST(Repair, LeavesASlowLocalDiskAsSoonAsDonorsHaveRoomAgain) {
  TestCluster cluster({.donors = 6, .racks = 6, .slab_size = 256 * kTestSlabSize});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 128 * kTestSlabPages)));
  volume.machine().disk().latency = 1s;
  park_everything(cluster, volume, 0);
  cluster.world().run_for(3s);
  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.donor(i).set_offer(kGiB);
  }
  cluster.world().run_for(20s);
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
}

TEST(Repair, GoesBeforeOtherVolumesPageOutsAtDisksThatTheySaturate) {
  constexpr uint32_t kPages = 1024 * kTestSlabPages;
  TestCluster cluster(
      {.donors = 3, .racks = 3, .slabs_each = 4096, .disk_rate = 128 * kTestSlabSize});
  CheckedVolume victim(cluster);
  ASSERT_TRUE(victim.write(CheckedVolume::range(0, kPages), 1min));
  cluster.crash(cluster.holders().front());
  std::list<CheckedVolume> writers;
  for (int i = 0; i < 8; ++i) {
    writers.emplace_back(cluster);
  }
  sim::World& world = cluster.world();
  uint32_t page = 0;
  for (const Instant end = world.now() + 20s; world.now() < end; world.run_for(10ms)) {
    page = (page + kMaxBatchPages) % (32 * kTestSlabPages);
    for (CheckedVolume& writer : writers) {
      writer.start_write(CheckedVolume::range(page, kMaxBatchPages));
    }
  }
  EXPECT_EQ(victim.stats().degraded_bytes, 0);
  EXPECT_LT(writers.front().longest_write(), 5s);
}

}  // namespace
}  // namespace spillway
