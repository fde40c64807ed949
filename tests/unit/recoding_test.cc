// A coded volume that had to store copies finds its way back, through its donors' reserves.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway::recoding_test {

constexpr uint32_t kStripePages = 4 * kTestSlabPages;

// The seed, the slabs that each donor offers, and whether the borrower has a disk.
class Recoding : public testing::TestWithParam<std::tuple<uint64_t, uint32_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(Pools, Recoding,
                         testing::Combine(testing::Range<uint64_t>(1, 9),
                                          testing::Values(10, 16, 32), testing::Bool()));

TEST_P(Recoding, FollowsOneDonorsPauseInAPoolThatWasHalfEmpty) {
  const auto [seed, slabs, has_disk] = GetParam();
  const uint32_t pages = slabs / 2 * kStripePages;
  TestCluster cluster({.donors = 6, .racks = 6, .slabs_each = slabs, .seed = seed});
  CheckedVolume volume(cluster, "4+2");
  volume.machine().disk().limit = has_disk ? kGiB : 0;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  cluster.machine(0).pause();
  cluster.world().run_for(15s);
  cluster.machine(0).resume();
  ASSERT_TRUE(volume.write(CheckedVolume::range(pages - pages / 8, pages / 2), 30s));
  EXPECT_TRUE(cluster.world().run_until([&] { return volume.stats().makeshift_bytes == 0; }, 1min));
  EXPECT_TRUE(volume.read_all());
}

TEST(RecodingBesideAnotherVolume, ThatHasTakenTheRestUsesTheReserve) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    TestCluster cluster({.donors = 6, .racks = 6, .slabs_each = 16, .seed = seed});
    CheckedVolume volume(cluster, "4+2");
    volume.machine().disk().limit = seed % 2 * kGiB;
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8 * kStripePages)));
    cluster.machine(0).pause();
    cluster.world().run_for(30s);
    CheckedVolume rival(cluster);
    ASSERT_TRUE(rival.write(CheckedVolume::range(0, 2 * kTestSlabPages)));
    cluster.machine(0).resume();
    EXPECT_TRUE(
        cluster.world().run_until([&] { return volume.stats().makeshift_bytes == 0; }, 1min))
        << seed;
    cluster.crash(1);
    cluster.crash(2);
    EXPECT_TRUE(volume.read_all());
  }
}

}  // namespace spillway::recoding_test
