// Parked slabs come back to memory in place.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

// The donors' disks hold just what they lend, all of it is in use, and the borrower has no disk. So
// no page can be moved. The parameters are the protection, and whether donors leave pages unsaved.
class FullDisks : public testing::TestWithParam<std::tuple<const char*, bool>> {
 protected:
  static constexpr uint64_t kSlabs = 12;

  void SetUp() override {
    volume.machine().disk().limit = 0;
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.machine(i).disk().limit = kSlabs * kTestSlabSize;
    }
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  }

  void reclaim(size_t donor) {
    std::optional<ReclaimReport> report;
    cluster.reclaim_all(donor, report);
    ASSERT_TRUE(world.run_until([&] { return report.has_value(); }, 2s));
    ASSERT_EQ(cluster.machine(donor).memory().used(), 0);
  }

  void reclaim_everywhere() {
    for (size_t i = 0; i < cluster.size(); ++i) {
      reclaim(i);
    }
  }

  void offer_again(size_t first_donor = 0) {
    for (size_t i = first_donor; i < cluster.size(); ++i) {
      cluster.donor(i).set_offer(kSlabs * kTestSlabSize);
    }
  }

  void expect_recovery(Duration limit) {
    world.run_for(limit);
    EXPECT_EQ(volume.stats().degraded_bytes, 0);
    EXPECT_EQ(cluster.parked_bytes(), 0);
    EXPECT_TRUE(volume.write(CheckedVolume::range(0, kMaxBatchPages / 2), 1s));
    EXPECT_TRUE(volume.read_all());
    EXPECT_EQ(volume.stats().pages_damaged, 0);
  }

  // In place of a code, so that too few donors have room for either.
  bool have_copies_filled_the_pool() {
    size_t with_room = 0;
    for (size_t i = 0; i < cluster.size(); ++i) {
      with_room += cluster.donor(i).stats().lent_bytes < kSlabs * kTestSlabSize ? 1 : 0;
    }
    const VolumeStats stats = volume.stats();
    return shape.is_coded() && with_room <= shape.spare && stats.degraded_bytes == 0 &&
           stats.makeshift_bytes == stats.stored_bytes;
  }

  const Protection shape = *Protection::parse(std::get<0>(GetParam()));
  const uint32_t pages = kSlabs * kTestSlabPages * shape.data - kMaxBatchPages;
  TestCluster cluster{
      {.donors = shape.width(),
       .racks = shape.width(),
       .slabs_each = kSlabs,
       .donor = {.reserve_percent = 0, .unsaved_limit = std::get<1>(GetParam()) ? kGiB : 0}}};
  sim::World& world = cluster.world();
  CheckedVolume volume{cluster, std::get<0>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(Unparking, FullDisks,
                         testing::Combine(testing::Values("2", "4+2"), testing::Bool()));

TEST_P(FullDisks, WritesGoOnAfterACutThatOutlastsTheLeases) {
  volume.machine().set_isolated(true);
  world.run_for(17s);
  ASSERT_EQ(cluster.lent_bytes(), 0);
  volume.machine().set_isolated(false);
  expect_recovery(5s);
}

// The second time, what was written to the slabs after their return must come from the disks.
TEST_P(FullDisks, WritesGoOnAfterEachReclaimByAll) {
  for (int round = 0; round < 2; ++round) {
    reclaim_everywhere();
    world.run_for(1min);
    ASSERT_EQ(cluster.lent_bytes(), 0);
    offer_again();
    expect_recovery(1s);
  }
}

TEST_P(FullDisks, WritesGoOnAfterEachRestartOfAllAgents) {
  for (int round = 0; round < 2; ++round) {
    reclaim_everywhere();  // So that nothing is unsaved.
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.stop(i);
      cluster.start(i);
    }
    expect_recovery(10s);
  }
}

// The second restart falls at every stage of the first one's unparking and checking.
TEST_P(FullDisks, ATornSlabWithWrongBytesNeverCountsAsProtection) {
  const size_t donor = cluster.size() - 1;
  const auto stop_with_all_saved = [&] {
    if (cluster.donor(donor).stats().unsaved_bytes != 0) {
      reclaim(donor);
    }
    cluster.stop(donor);
  };
  const auto restart_with_flipped_bytes = [&] {
    stop_with_all_saved();
    for (auto& slab : cluster.machine(donor).disk().left) {
      for (size_t row = 0; row <= kMaxBatchPages; ++row) {  // One more than are free.
        slab.contents[slab.contents.size() - 1 - row * kTestPageSize] ^= std::byte{1};
      }
    }
    cluster.start(donor);
  };
  for (uint64_t reads = 0; reads < 4; ++reads) {
    stop_with_all_saved();
    cluster.start(donor);
    const uint64_t bytes = reads * kMaxBatchPages * kTestPageSize;
    ASSERT_TRUE(
        world.run_until([&] { return cluster.donor(donor).stats().read_bytes >= bytes; }, 10s));
    restart_with_flipped_bytes();
    if (shape.is_coded()) {  // Its repair needs a new stripe, and these donors keep no reserve.
      ASSERT_TRUE(world.run_until([&] { return volume.stats().degraded_bytes != 0; }, 1s));
      world.run_for(1s);
      ASSERT_FALSE(world.run_until(
          [&] { return volume.stats().degraded_bytes != volume.stored_bytes(); }, 30s));
      ASSERT_TRUE(volume.read_all());
      restart_with_flipped_bytes();  // So they are right again.
      world.run_for(1s);
      ASSERT_TRUE(volume.becomes_whole());
      continue;
    }
    ASSERT_TRUE(volume.becomes_whole());  // So they have been replaced, and the others can go.
    for (size_t other = 0; other < shape.spare; ++other) {
      cluster.machine(other).pause();
    }
    ASSERT_TRUE(volume.read_all());
    ASSERT_EQ(volume.stats().pages_damaged, 0);
    for (size_t other = 0; other < shape.spare; ++other) {
      cluster.machine(other).resume();
    }
    ASSERT_TRUE(volume.becomes_whole());
  }
}

TEST_P(FullDisks, NoMemoryIsTakenForAStripeThatWouldStayDegraded) {
  reclaim_everywhere();
  offer_again(1);
  world.run_for(10s);
  EXPECT_EQ(cluster.lent_bytes(), 0);
}

TEST_P(FullDisks, AReclaimOrALowerOfferTakesBackWhatAHungDiskWasToFill) {
  reclaim_everywhere();
  sim::Machine& machine = cluster.machine(0);
  machine.disk().set_hung(true);
  for (const bool by_reclaim : {true, false}) {
    offer_again();
    ASSERT_TRUE(world.run_until([&] { return machine.memory().used() > 0; }, 1s));
    by_reclaim ? reclaim(0) : cluster.donor(0).set_offer(0);
    world.run_for(200ms);
    EXPECT_EQ(machine.memory().used(), 0);
  }
  machine.disk().set_hung(false);
  offer_again();
  expect_recovery(1s);
}

TEST_P(FullDisks, ADiskThatFailedToReadIsTriedAgain) {
  reclaim_everywhere();
  cluster.machine(0).disk().reads_fail = true;
  offer_again();
  world.run_for(5s);
  EXPECT_EQ(cluster.donor(0).stats().lent_bytes, 0);
  cluster.machine(0).disk().reads_fail = false;
  expect_recovery(12s);
}

TEST_P(FullDisks, NoPageIsLostWhenSlabsComeAndGoUnderLoad) {
  volume.discard(CheckedVolume::range(pages / 2, pages / 2));
  for (int round = 0; round < 60; ++round) {
    const size_t donor = world.random().below(cluster.size());
    cluster.machine(donor).disk().latency = world.random().between(100us, 10ms);
    reclaim(donor);
    offer_again();
    for (int i = 0; i < 30; ++i) {
      world.run_for(world.random().between(0s, 40ms));
      volume.start_something(pages / 2);
    }
  }
  world.run_for(10s);
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  EXPECT_EQ(cluster.parked_bytes(), 0);
  const bool has_written = volume.write(CheckedVolume::range(0, kMaxBatchPages / 2), 1s);
  if (!has_written) {  // An expected failure. The waiting pages can be checked only once it ends.
    ASSERT_TRUE(have_copies_filled_the_pool());
    volume.machine().disk().limit = kGiB;
    EXPECT_TRUE(volume.settle());
  }
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.stats().pages_damaged, 0);
  if (!has_written && !HasFailure()) {
    GTEST_SKIP() << "bug 1012: copies have filled the pool, so a write waits";
  }
}

TEST(Unparking, SparesRewritingTheVolume) {
  TestCluster cluster({.slab_size = 4 * kMaxPayloadSize});
  CheckedVolume volume(cluster);
  const uint32_t pages = 9 * kMaxPayloadSize / kTestPageSize;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  volume.machine().pause();
  cluster.world().run_for(17s);
  ASSERT_EQ(cluster.lent_bytes(), 0);
  volume.machine().resume();
  ASSERT_TRUE(volume.becomes_whole());
  EXPECT_LT(volume.stats().pages_repaired, pages / 10);
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.stats().pages_damaged, 0);
}

TEST(Unparking, FromASlowDiskDelaysTheRepairOnlyBriefly) {
  TestCluster cluster;
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 32 * kTestSlabPages)));
  cluster.machine(cluster.holders().front()).disk().latency = 2s;
  volume.machine().pause();
  cluster.world().run_for(17s);
  volume.machine().resume();
  EXPECT_TRUE(volume.becomes_whole(30s));
}

}  // namespace
}  // namespace spillway
