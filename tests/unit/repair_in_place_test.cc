// A pool that never has room for another stripe survives one fault after another.

#include <gtest/gtest.h>

#include <random>

#include "support/checked_volume.h"

namespace spillway::repair_in_place_test {

class RepairInPlace : public testing::TestWithParam<std::tuple<const char*, uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(FullPools, RepairInPlace,
                         testing::Combine(testing::Values("2", "3", "4+2"),
                                          testing::Range<uint64_t>(1, 31)));

TEST_P(RepairInPlace, LosesNothingUnderLoadOrAtAKill) {
  constexpr uint32_t kSlabs = 4;
  const auto [protection, seed] = GetParam();
  const Protection shape = *Protection::parse(protection);
  const uint32_t pages = (kSlabs * kTestSlabPages - 16) * shape.data;
  const size_t donors = shape.width();
  TestCluster cluster({.donors = donors, .racks = donors, .slabs_each = kSlabs, .seed = seed});
  sim::World& world = cluster.world();
  HeapStateStore state;
  CheckedVolume volume(cluster, cluster.volume_options(protection), &state);
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  std::mt19937_64 random(seed);
  for (int round = 0; round < 8; ++round) {
    const size_t first = random() % donors;
    for (size_t i = 0; i < shape.spare; ++i) {
      const size_t victim = (first + i) % donors;
      random() % 2 == 0 ? cluster.crash(victim) : cluster.stop(victim);
      for (auto& slab : cluster.machine(victim).disk().left) {
        slab.contents[random() % slab.contents.size()] ^= std::byte{1};
      }
      cluster.start(victim);
    }
    std::ignore =
        world.run_until([&] { return cluster.donor(first).stats().written_bytes > 0; }, 10s);
    for (uint64_t left = random() % 40; left > 0; --left) {
      world.run_for(20us);
      if (round % 2 == 1) {
        volume.start_write(CheckedVolume::range(random() % pages, 1));
        volume.start_read(CheckedVolume::range(random() % (pages - 16), 16));
      }
    }
    if (round % 2 == 0) {
      volume.revive();
    }
    ASSERT_TRUE(volume.becomes_whole()) << round;
    ASSERT_TRUE(volume.settle()) << round;
  }
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages() + volume.stats().pages_damaged, 0);
}

}  // namespace spillway::repair_in_place_test
