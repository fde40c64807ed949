// How long a page-in waits for copies that are out of reach, and what the figures say meanwhile.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace waiting_test {

const CheckedVolume::Pages kAll = CheckedVolume::range(0, 10 * kTestSlabPages);
const CheckedVolume::Pages kFirst = CheckedVolume::range(0, 1);

class Waiting : public testing::TestWithParam<const char*> {
 protected:
  CheckedVolume& filled_volume() {
    EXPECT_TRUE(volume_.emplace(cluster_, options_).write(kAll));
    return *volume_;
  }

  TestCluster cluster_{{.donors = 16, .racks = 8}};
  sim::World& world_ = cluster_.world();
  VolumeOptions options_ = cluster_.volume_options(GetParam());
  std::optional<CheckedVolume> volume_;
};
INSTANTIATE_TEST_SUITE_P(Volume, Waiting, testing::Values("2", "3", "4+2"));

TEST_P(Waiting, AReadOutlastsALongSilence) {
  CheckedVolume& volume = filled_volume();
  volume.machine().set_isolated(true);
  ASSERT_TRUE(volume.start_read(kFirst));
  EXPECT_FALSE(volume.settle(12min));
  volume.machine().set_isolated(false);
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 0);
}

TEST_P(Waiting, AReadOutlastsAFirewallThatRejects) {
  CheckedVolume& volume = filled_volume();
  for (const Duration idle : {Duration(1ms), Duration(2min)}) {
    volume.machine().set_rejecting(true);
    world_.run_for(idle);
    ASSERT_TRUE(volume.start_read(CheckedVolume::range(0, 64)));
    EXPECT_FALSE(volume.settle(1min));
    EXPECT_EQ(volume.stats().unreachable_bytes, volume.stored_bytes());
    EXPECT_EQ(volume.stats().lost_bytes, 0);
    volume.machine().set_rejecting(false);
    EXPECT_TRUE(volume.read_all());
    EXPECT_EQ(volume.lost_pages(), 0);
    EXPECT_TRUE(volume.becomes_whole());
  }
}

TEST_P(Waiting, AReadFailsOnlyAtADeadlineThatHasBeenSet) {
  options_.read_deadline = 1min;
  CheckedVolume& volume = filled_volume();
  volume.machine().set_isolated(true);
  ASSERT_TRUE(volume.start_read(kFirst));
  EXPECT_FALSE(volume.settle(options_.read_deadline - 1s));
  EXPECT_TRUE(volume.settle(2s));
  EXPECT_EQ(volume.lost_pages(), 1);
  EXPECT_EQ(volume.stats().lost_bytes, kTestPageSize);

  volume.machine().set_isolated(false);
  EXPECT_TRUE(world_.run_until([&] { return volume.stats().lost_bytes == 0; }, 10s));
}

TEST_P(Waiting, RefusedReadsFailAfterAGraceThatHasBeenSetButNotForGood) {
  options_.refusal_grace = 5s;
  CheckedVolume& volume = filled_volume();
  volume.machine().set_rejecting(true);
  ASSERT_TRUE(volume.start_read(kFirst));
  EXPECT_FALSE(volume.settle(options_.refusal_grace - 1s));
  EXPECT_TRUE(volume.settle(2s));
  ASSERT_TRUE(volume.start_read(kFirst));
  EXPECT_TRUE(volume.settle(1ms));
  EXPECT_EQ(volume.lost_pages(), 2);
  EXPECT_GT(volume.stats().lost_bytes, 0);

  world_.run_for(2min);
  volume.machine().set_rejecting(false);
  world_.run_for(2s);
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 2);
}

TEST_P(Waiting, SilenceAfterARefusalDoesNotUseUpTheGrace) {
  options_.refusal_grace = 5s;
  CheckedVolume& volume = filled_volume();
  volume.machine().set_rejecting(true);
  ASSERT_TRUE(volume.start_read(kFirst));
  world_.run_for(200ms);
  volume.machine().set_isolated(true);
  volume.machine().set_rejecting(false);
  EXPECT_FALSE(volume.settle(12s));
  volume.machine().set_isolated(false);
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 0);
}

}  // namespace waiting_test
}  // namespace spillway
