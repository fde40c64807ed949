// A volume has its donors repair its copies among themselves.

#include <gtest/gtest.h>

#include <algorithm>

#include "support/checked_volume.h"

namespace spillway::refill_test {

constexpr uint64_t kSlabSize = 64 * kTestSlabSize;  // So that messages count for little.
constexpr uint32_t kPages = 3 * kSlabSize / kTestPageSize;

// One donor holds nothing, and each of the others has a copy of every page. There is no local disk.
class SeatRefill : public testing::TestWithParam<unsigned> {
 protected:
  void SetUp() override {
    volume.machine().disk().limit = 0;
    cluster.donor(heir).set_offer(0);
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages - kMaxBatchPages)));
    world.run_for(2s);
    for (size_t i = 0; i < heir; ++i) {  // No room for a new stripe.
      cluster.donor(i).set_offer(cluster.donor(i).stats().lent_bytes);
    }
    cluster.donor(heir).set_offer(kGiB);
  }

  uint64_t traffic() const { return volume.stats().sent_bytes + volume.stats().received_bytes; }

  bool heir_begins() {
    return world.run_until([this] { return cluster.donor(heir).stats().lent_bytes > 0; }, 10s);
  }

  void expect_the_heir_to_have_every_page() {
    for (size_t i = 0; i < heir; ++i) {
      cluster.crash(i);
    }
    EXPECT_TRUE(volume.read_all());
    EXPECT_EQ(volume.lost_pages(), 0);
  }

  const size_t heir = GetParam();
  TestCluster cluster{{.donors = heir + 1, .racks = heir + 1, .slab_size = kSlabSize}};
  sim::World& world = cluster.world();
  HeapStateStore state;
  CheckedVolume volume{cluster, cluster.volume_options(std::to_string(heir)), &state};
};
INSTANTIATE_TEST_SUITE_P(Copies, SeatRefill, testing::Values(2, 3));

TEST_P(SeatRefill, PassesThroughTheBorrowerOnlyWithoutAWitness) {
  const uint64_t before = traffic();
  cluster.crash(0);
  ASSERT_TRUE(world.run_until([&] { return volume.stats().degraded_bytes != 0; }, 1s));
  ASSERT_TRUE(volume.becomes_whole(3500ms));
  EXPECT_EQ(volume.stats().pages_repaired * kTestPageSize, volume.stored_bytes());
  const double share = static_cast<double>(traffic() - before) / volume.stored_bytes();
  EXPECT_GT(share, heir == 2 ? 1 : 0);
  EXPECT_LT(share, heir == 2 ? 1.2 : 0.02);
  expect_the_heir_to_have_every_page();
}

TEST_P(SeatRefill, OfASilentDonorEndsSoonAfterItIsNoticedThoughWritesWaitForIt) {
  cluster.machine(0).pause();
  volume.start_write(CheckedVolume::range(0, 8));
  world.run_for(3500ms);
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  cluster.machine(0).resume();
  ASSERT_TRUE(volume.settle());
  world.run_for(5s);
  EXPECT_EQ(cluster.donor(0).stats().lent_bytes, 0);
  expect_the_heir_to_have_every_page();
}

TEST_P(SeatRefill, OfADrainHasTheLeaverVouchAndLosesNoWriteUnderWay) {
  const uint64_t before = volume.stats().received_bytes;
  world.conditions.jitter = 2ms;
  cluster.donor(0).drain();
  for (int i = 0; i < 100; ++i) {
    volume.start_write(CheckedVolume::range(world.random().below(kPages / 2), 1));
    world.run_for(500us);
  }
  ASSERT_TRUE(world.run_until([&] { return cluster.donor(0).stats().lent_bytes == 0; }, 10s));
  ASSERT_TRUE(volume.settle());
  EXPECT_LT(volume.stats().received_bytes - before, volume.stored_bytes() / 10);
  expect_the_heir_to_have_every_page();
}

TEST_P(SeatRefill, LosesNothingAtATakeoverInTheMiddle) {
  world.conditions.latency = 300us;
  cluster.machine(0).set_isolated(true);
  int in_the_middle = 0;
  for (bool is_whole = false; !is_whole && in_the_middle < 100; ++in_the_middle) {
    world.run_for(1s);  // What the last process had ordered is released.
    const uint64_t kept = cluster.donor(heir).stats().lent_bytes;
    world.run_until([&] { return cluster.donor(heir).stats().lent_bytes > kept; }, 10s);
    world.run_for(in_the_middle * 500us);
    is_whole = volume.stats().degraded_bytes == 0;
    volume.revive();
    ASSERT_TRUE(volume.read_all());
  }
  EXPECT_GT(in_the_middle, 2);
  ASSERT_TRUE(volume.becomes_whole());
  EXPECT_EQ(cluster.donor(heir).stats().lent_bytes, 3 * kSlabSize);
  expect_the_heir_to_have_every_page();
}

// The donor that is away has the good copy, or else the third does.
TEST_P(SeatRefill, NeverCountsOnACopyOfDamageOrGivesUpAGoodOneForIt) {
  for (auto& slab : cluster.machine(1).memory().slabs()) {
    slab[kSlabSize / 2] ^= std::byte{1};
  }
  cluster.machine(0).pause();
  world.run_for(20s);
  for (const auto& slab : cluster.machine(heir).memory().slabs()) {
    const auto& spoilt = cluster.machine(1).memory().slabs();
    EXPECT_TRUE(volume.stats().degraded_bytes != 0 || std::ranges::count(spoilt, slab) == 0);
  }
  cluster.machine(0).resume();
  world.run_for(10s);
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 0);
}

// Once donor 0 has crashed, donor 1 is the witness.
class WitnessedRefill : public SeatRefill {};
INSTANTIATE_TEST_SUITE_P(Copies, WitnessedRefill, testing::Values(3));

TEST_P(WitnessedRefill, BlamesAWitnessThatProvesSpoilt) {
  for (auto& slab : cluster.machine(1).memory().slabs()) {
    slab[kSlabSize / 2 + 5 * kTestPageSize] ^= std::byte{1};
  }
  cluster.crash(0);
  EXPECT_TRUE(world.run_until([&] { return volume.stats().pages_damaged != 0; }, 10s));
  EXPECT_GT(volume.stats().pages_repaired, 0);
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 0);
}

TEST_P(WitnessedRefill, IsReadOnlyOnceIfTheHeirCannotReachTheWitness) {
  world.cut(cluster.machine(heir), cluster.machine(1));
  const uint64_t before = traffic();
  cluster.crash(0);
  ASSERT_TRUE(heir_begins());
  ASSERT_TRUE(volume.becomes_whole(30s));
  world.run_for(10s);
  EXPECT_LT(static_cast<double>(traffic() - before) / volume.stored_bytes(), 1.2);
  expect_the_heir_to_have_every_page();
}

TEST_P(SeatRefill, GoesThroughTheBorrowerWhereDonorsCannotReachEachOther) {
  for (size_t i = 0; i < heir; ++i) {
    cluster.donor(i).set_offer(kGiB);
    world.cut(cluster.machine(heir), cluster.machine(i));
  }
  cluster.crash(0);
  ASSERT_TRUE(heir_begins());
  EXPECT_TRUE(volume.becomes_whole(20s));
  expect_the_heir_to_have_every_page();
}

TEST_P(SeatRefill, BeginsAgainIfTheHeirRestarts) {
  world.conditions.latency = 300us;
  cluster.crash(0);
  ASSERT_TRUE(heir_begins());
  cluster.start(heir);
  EXPECT_TRUE(volume.becomes_whole(15s));
  expect_the_heir_to_have_every_page();
}

}  // namespace spillway::refill_test
