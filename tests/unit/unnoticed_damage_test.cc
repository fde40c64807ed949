// What goes wrong with copies that nobody is reading.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace unnoticed_damage_test {

constexpr uint32_t kPages = 8 * kTestSlabPages;  // Fills whole stripes of each shape.

class Scrubbing : public testing::TestWithParam<std::tuple<const char*, size_t>> {
 protected:
  void SetUp() override { ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kPages))); }

  // Every donor holds a member of every stripe.
  size_t width() const { return Protection::parse(std::get<0>(GetParam()))->width(); }

  TestCluster cluster_{{.donors = width(), .racks = width()}};
  CheckedVolume volume_{cluster_, std::get<0>(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Shapes, Scrubbing,
                         testing::Values(std::tuple("2", 0), std::tuple("2", 1),
                                         std::tuple("2+1", 0), std::tuple("2+1", 1),
                                         std::tuple("2+1", 2)));

TEST_P(Scrubbing, RepairsOneFlippedBitBeforeAnotherDonorIsLost) {
  const size_t faulty = std::get<1>(GetParam());
  cluster_.machine(faulty).memory().slabs().front().back() ^= std::byte{1};
  cluster_.world().run_for(3min);
  EXPECT_GT(volume_.stats().pages_damaged, 0);
  ASSERT_TRUE(volume_.becomes_whole());
  cluster_.crash((faulty + 1) % width());
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(Scrubbing, BlamesNobodyForPagesThatAreRewrittenMeanwhile) {
  for (int i = 0; i < 6000; ++i) {
    volume_.start_something(kPages);
    cluster_.world().run_for(i < 60 ? 1s : 5ms);
  }
  EXPECT_EQ(volume_.stats().pages_damaged, 0);
}

TEST(Scrubber, ReadsASmallVolumeOnceInTenMinutes) {
  TestCluster cluster({.donors = 2, .racks = 2});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kTestSlabPages)));
  cluster.world().run_for(25min);
  EXPECT_EQ(cluster.donor(0).stats().read_bytes, 3 * kTestSlabSize);
}

TEST(BadSectors, UnderDifferentPagesCostNone) {
  TestCluster cluster({.donors = 2, .racks = 2});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kMaxBatchPages)));
  volume.machine().pause();
  cluster.world().run_for(20s);  // Both park its slabs.
  cluster.machine(0).disk().bad_offset = 3 * kTestPageSize;
  cluster.machine(1).disk().bad_offset = 9 * kTestPageSize;
  volume.machine().resume();
  EXPECT_TRUE(volume.read_all());
  EXPECT_TRUE(volume.becomes_whole());
}

TEST(WriteUnderWay, CountsAsDegradedIfADonorThatHasAcknowledgedItIsSilent) {
  TestCluster cluster({.donors = 2, .racks = 2});
  CheckedVolume volume(cluster);
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 1)));
  volume.discard(CheckedVolume::range(0, 1));
  cluster.machine(1).disk().set_hung(true);
  ASSERT_TRUE(volume.start_write(CheckedVolume::range(0, 1)));
  cluster.world().run_for(10ms);
  cluster.machine(0).set_isolated(true);
  std::optional<VolumeStats> stats;
  volume.volume().confirm_stats(750ms, [&](const VolumeStats& given) { stats = given; });
  ASSERT_TRUE(cluster.world().run_until([&] { return stats.has_value(); }, 1s));
  EXPECT_GT(stats.value_or(VolumeStats()).degraded_bytes, 0);

  // Nor is it acknowledged once that donor has been given up.
  cluster.world().run_for(3s);
  cluster.machine(1).disk().set_hung(false);
  EXPECT_FALSE(volume.settle(1s));
  cluster.machine(0).set_isolated(false);
  EXPECT_TRUE(volume.settle() && volume.read_all());
}

TEST(FormerDonor, IsRidOfReleasedSlabsThatItsDiskBringsBack) {
  TestCluster cluster;
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  const size_t donor = cluster.holders().front();
  cluster.stop(donor);
  const auto backup = cluster.machine(donor).disk().left;
  cluster.start(donor);
  cluster.donor(donor).drain();
  cluster.world().run_for(1min);
  ASSERT_EQ(cluster.donor(donor).stats().volumes, 0);

  cluster.stop(donor);
  cluster.machine(donor).disk().left = backup;
  cluster.start(donor);
  ASSERT_EQ(cluster.donor(donor).stats().volumes, 1);
  cluster.world().run_for(1min);
  EXPECT_EQ(cluster.donor(donor).stats().volumes, 0);
}

}  // namespace unnoticed_damage_test
}  // namespace spillway
