// Two sparse stripes have each lost a member, and hold all the slabs that are left between them.

#include <gtest/gtest.h>

#include <random>

#include "support/checked_volume.h"

namespace spillway::merger_test {

constexpr size_t kVictim = 0;

class Merger : public testing::TestWithParam<std::tuple<const char*, uint64_t>> {
 protected:
  // Each of the last two donors holds one of the stripes, and the others hold both.
  void SetUp() override {
    volume.machine().disk().limit = 0;
    const uint32_t capacity = kTestSlabPages * shape.data;
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.donor(i).set_offer(i < last ? kTestSlabSize : 0);
    }
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, capacity * 3 / 4)));
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.donor(i).set_offer((i + 1 < last ? 2 : 1) * kTestSlabSize);
    }
    ASSERT_TRUE(volume.write(CheckedVolume::range(capacity * 3 / 4, capacity * 5 / 8)));
    volume.discard(CheckedVolume::range(0, capacity * 5 / 8));
    ASSERT_EQ(volume.volume().placement().size(), 2);
  }

  void start_victim_with_no_offer() {
    cluster.start(kVictim);
    cluster.donor(kVictim).set_offer(0);
  }

  void expect_no_loss() {
    EXPECT_TRUE(volume.read_all());
    EXPECT_EQ(volume.lost_pages() + volume.stats().pages_damaged, 0);
  }

  const char* const protection = std::get<0>(GetParam());
  const uint64_t seed = std::get<1>(GetParam());
  const Protection shape = *Protection::parse(protection);
  const size_t last = shape.width();
  TestCluster cluster{{.donors = last + 1, .racks = last + 1, .slabs_each = 2, .seed = seed}};
  sim::World& world = cluster.world();
  HeapStateStore state;
  CheckedVolume volume{cluster, cluster.volume_options(protection), &state};
};
INSTANTIATE_TEST_SUITE_P(FullPools, Merger,
                         testing::Combine(testing::Values("2", "3", "4+2"),
                                          testing::Range<uint64_t>(1, 13)));

TEST_P(Merger, MakesTheRoomForARepairUnderLoadOrAtAKill) {
  start_victim_with_no_offer();
  ASSERT_TRUE(world.run_until([&] { return volume.stats().pages_repaired > 0; }, 10s));
  std::mt19937_64 random(seed);
  for (uint64_t left = random() % 40; left > 0; --left) {
    world.run_for(20us);
    if (seed % 2 == 1) {
      volume.start_read(CheckedVolume::range(random() % (kTestSlabPages * shape.data), 16));
      volume.discard(CheckedVolume::range(random() % (kTestSlabPages * shape.data), 1));
    }
  }
  if (seed % 2 == 0) {
    volume.revive();
  }
  ASSERT_TRUE(volume.becomes_whole());
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  for (size_t i = 1; i <= shape.spare; ++i) {
    cluster.crash(1 + (seed + i) % last);
  }
  expect_no_loss();
}

TEST_P(Merger, GivesUpNoCopyThatIsOnlyOutOfReach) {
  cluster.machine(kVictim).pause();
  std::ignore = world.run_until([&] { return volume.stats().pages_repaired > 0; }, 10s);
  cluster.crash(last - seed % 2);
  for (size_t i = 1; i < shape.spare; ++i) {
    cluster.crash(i);
  }
  cluster.machine(kVictim).resume();
  expect_no_loss();
}

TEST_P(Merger, CountsOnNoSlabThatTurnsUpWithoutTheNewRows) {
  cluster.stop(kVictim);
  auto slabs = std::exchange(cluster.machine(kVictim).disk().left, {});
  start_victim_with_no_offer();
  ASSERT_TRUE(world.run_until([&] { return volume.stats().pages_repaired > 0; }, 10s));
  cluster.stop(kVictim);
  cluster.machine(kVictim).disk().left = std::move(slabs);
  cluster.start(kVictim);
  volume.revive();
  ASSERT_TRUE(volume.becomes_whole());
  for (size_t i = 1; i <= shape.spare; ++i) {
    cluster.crash(1 + (seed + i) % last);
  }
  expect_no_loss();
}

}  // namespace spillway::merger_test
