// A volume whose host has a deadline for its page-outs.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace hurry_test {

const CheckedVolume::Pages kAll = CheckedVolume::range(0, 10 * kTestSlabPages);

class Hurried : public testing::TestWithParam<const char*> {
 protected:
  void hurry(Hurry::Role role, Duration time_for_donors) {
    volume_.volume().set_hurry(
        {role, volume_.machine().environment().clock.now() + time_for_donors});
  }

  TestCluster cluster_{{.donors = 8, .racks = 8}};
  CheckedVolume volume_{cluster_, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Volume, Hurried, testing::Values("2", "4+2"));

TEST_P(Hurried, PagesGoToDonorsUntilItIsTheDisksTurn) {
  hurry(Hurry::Role::kOwing, 500ms);
  ASSERT_TRUE(volume_.write(kAll));
  EXPECT_EQ(volume_.stats().disk_bytes, 0U);
}

TEST_P(Hurried, PagesGoToDiskAndLaterToDonors) {
  hurry(Hurry::Role::kOwing, 0s);
  ASSERT_TRUE(volume_.write(kAll));
  cluster_.world().run_for(1s);
  EXPECT_EQ(volume_.stats().disk_bytes, volume_.stored_bytes());
  EXPECT_TRUE(volume_.read_all());
  cluster_.world().run_for(15s);  // Nobody ends the hurry.
  EXPECT_EQ(volume_.stats().disk_bytes, 0U);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(volume_.lost_pages(), 0U);
}

TEST_P(Hurried, WritesThatDonorsSitOnGoToDiskInItsTurn) {
  ASSERT_TRUE(volume_.write(CheckedVolume::range(0, 1)));
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.machine(i).pause();
  }
  hurry(Hurry::Role::kOwing, 10ms);
  EXPECT_TRUE(volume_.write(kAll, 20ms));
}

TEST_P(Hurried, WithoutRoomOnDiskPagesGoToDonors) {
  volume_.machine().disk().limit = 2 * kTestSlabSize;
  hurry(Hurry::Role::kOwing, 0s);
  ASSERT_TRUE(volume_.write(kAll, 1s));
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(Hurried, ADiskThatFailsLosesNothing) {
  volume_.machine().disk().writes_fail = true;
  hurry(Hurry::Role::kOwing, 0s);
  ASSERT_TRUE(volume_.write(kAll, 1s));
  EXPECT_EQ(volume_.stats().disk_bytes, 0U);
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(Hurried, ADiskThatHangsIsPassedOver) {
  volume_.machine().disk().set_hung(true);
  hurry(Hurry::Role::kOwing, 0s);
  ASSERT_TRUE(volume_.write(kAll, 1s));
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(Hurried, OneThatGivesWayWaitsButNotForEver) {
  hurry(Hurry::Role::kGivingWay, 0s);
  EXPECT_FALSE(volume_.write(CheckedVolume::range(0, 1), 2s));
  EXPECT_TRUE(volume_.settle(2s));
}

}  // namespace hurry_test
}  // namespace spillway
