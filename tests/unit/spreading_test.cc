// Copies that have had to share a rack spread again, even at the borrow limit.

#include <gtest/gtest.h>

#include <random>

#include "support/checked_volume.h"

namespace spillway::spreading_test {

// The protection, the seed, and whether pages are rewritten meanwhile.
class Spreading : public testing::TestWithParam<std::tuple<const char*, uint64_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(Racks, Spreading,
                         testing::Combine(testing::Values("3", "4+2"),
                                          testing::Range<uint64_t>(1, 5), testing::Bool()));

TEST_P(Spreading, PassesTheBorrowLimitOnlyForAWhile) {
  constexpr uint32_t kStripes = 16;
  const auto [protection, seed, is_busy] = GetParam();
  const Protection shape = *Protection::parse(protection);
  const size_t racks = shape.width();
  const uint32_t pages = (kStripes * kTestSlabPages - kMaxBatchPages) * shape.data;
  TestCluster cluster({.donors = 2 * racks, .racks = racks, .seed = seed});
  VolumeOptions options = cluster.volume_options(protection);
  const uint64_t limit = options.borrow_limit = kStripes * racks * kTestSlabSize;
  CheckedVolume volume(cluster, options);
  cluster.crash(0);
  cluster.crash(racks);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  cluster.start(0);
  cluster.start(racks);
  std::mt19937_64 random(seed);
  for (int step = 0; step < 3000; ++step) {
    if (is_busy) {
      volume.start_write(CheckedVolume::range(random() % (pages - 8), 8));
    }
    cluster.world().run_for(10ms);
    ASSERT_LE(volume.stats().leased_bytes, limit + limit / 4);
  }
  ASSERT_TRUE(volume.settle());
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  EXPECT_LE(volume.stats().leased_bytes, limit);
  for (const size_t donor : {size_t{1}, racks + 1, size_t{2}}) {
    cluster.crash(donor);
  }
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 0);
}

}  // namespace spillway::spreading_test
