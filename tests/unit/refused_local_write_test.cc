// A local disk that refuses writes for a while costs only time, even with no room to move to.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {

TEST(RefusedLocalWrite, LeavesItsSlabOfUseOnceTheDiskWorksAgain) {
  TestCluster cluster({.donors = 1, .racks = 1, .slabs_each = 0});
  CheckedVolume volume(cluster);
  volume.machine().disk().limit = kTestSlabSize;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kTestSlabPages / 2)));
  volume.machine().disk().writes_fail = true;
  ASSERT_FALSE(volume.write(CheckedVolume::range(kTestSlabPages, 4), 25s));
  volume.machine().disk().writes_fail = false;
  EXPECT_TRUE(volume.settle(45s));
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 0);
}

}  // namespace spillway
