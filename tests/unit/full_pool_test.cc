// A pool that page-outs have filled survives one fault after another.

#include <gtest/gtest.h>

#include <random>

#include "support/checked_volume.h"

namespace spillway::full_pool_test {

class FullPool : public testing::TestWithParam<std::tuple<const char*, uint64_t>> {};
INSTANTIATE_TEST_SUITE_P(FullPools, FullPool,
                         testing::Combine(testing::Values("2", "3", "4+2"),
                                          testing::Range<uint64_t>(1, 31)));

TEST_P(FullPool, LosesNothingUnderLoadOrAtAKill) {
  const auto [protection, seed] = GetParam();
  const Protection shape = *Protection::parse(protection);
  const uint32_t reserve = shape.is_coded() ? 1 : 0;  // Copies are replaced slab for slab.
  const uint32_t slabs = shape.is_coded() ? 9 : 4;
  const uint32_t pages = (slabs * kTestSlabPages - 16) * shape.data;
  const size_t donors = shape.width();
  TestCluster cluster(
      {.donors = donors, .racks = donors, .slabs_each = slabs + reserve, .seed = seed});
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

TEST(CodeInAFullPool, LeavesADrainingDonorThroughTheReserves) {
  TestCluster cluster({.donors = 7, .racks = 7, .slabs_each = 10});
  cluster.donor(6).set_offer(0);
  CheckedVolume volume(cluster, "4+2");
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 4 * (9 * kTestSlabPages - 16))));
  cluster.donor(6).set_offer(kGiB);
  cluster.donor(0).drain();
  EXPECT_TRUE(
      cluster.world().run_until([&] { return cluster.donor(0).stats().lent_bytes == 0; }, 30s));
  EXPECT_EQ(volume.stats().makeshift_bytes, 0);
  EXPECT_TRUE(volume.read_all());
}

enum class Obstacle { kNoRightRow, kWritesFail, kWritesAreLost };

class CannotBeMended : public testing::TestWithParam<std::tuple<const char*, Obstacle>> {};
INSTANTIATE_TEST_SUITE_P(FullPools, CannotBeMended,
                         testing::Combine(testing::Values("2", "3", "4+2"),
                                          testing::Values(Obstacle::kNoRightRow,
                                                          Obstacle::kWritesFail,
                                                          Obstacle::kWritesAreLost)));

TEST_P(CannotBeMended, StaysCountedAsDegraded) {
  const auto [protection, obstacle] = GetParam();
  const Protection shape = *Protection::parse(protection);
  TestCluster cluster({.donors = shape.width(), .racks = shape.width(), .slabs_each = 1});
  HeapStateStore state;
  CheckedVolume volume(cluster, cluster.volume_options(protection), &state);
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, (kTestSlabPages - 1) * shape.data)));
  for (size_t i = 0; i <= (obstacle == Obstacle::kNoRightRow ? shape.spare : 0); ++i) {
    cluster.stop(i);
    cluster.machine(i).disk().left.front().contents[i] ^= std::byte{1};
    cluster.start(i);
  }
  sim::Machine& victim = cluster.machine(0);
  victim.disk().writes_fail = obstacle == Obstacle::kWritesFail;
  ASSERT_TRUE(cluster.world().run_until([&] { return volume.stats().degraded_bytes != 0; }, 1s));
  const auto counts_as_whole = [&] {
    if (obstacle == Obstacle::kWritesAreLost && !victim.memory().slabs().empty()) {
      std::fill_n(victim.memory().slabs().front().begin(), kTestPageSize, std::byte{0});
    }
    return volume.stats().degraded_bytes != volume.stored_bytes();
  };
  EXPECT_FALSE(cluster.world().run_until(counts_as_whole, 1min));
  volume.revive();
  EXPECT_FALSE(cluster.world().run_until(counts_as_whole, 1min));
}

}  // namespace spillway::full_pool_test
