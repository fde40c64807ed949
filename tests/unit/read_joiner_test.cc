#include "volume/read_joiner.h"

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace read_joiner_test {

constexpr uint32_t kPages = kTestSlabPages / 2;

// The bytes sent to donors for reading every other page, each by a batch of its own.
uint64_t bytes_sent_for_scattered_reads(bool at_once) {
  TestCluster cluster;
  CheckedVolume volume(cluster);
  EXPECT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  const uint64_t before = volume.stats().sent_bytes;
  for (uint32_t page = kPages; page > 0; page -= 2) {
    EXPECT_TRUE(volume.start_read(CheckedVolume::range(page - 1, 1)));
    EXPECT_TRUE(at_once || volume.settle());
  }
  EXPECT_TRUE(volume.settle());
  EXPECT_EQ(volume.lost_pages(), 0);
  EXPECT_EQ(volume.stats().pages_in, kPages / 2);
  return volume.stats().sent_bytes - before;
}

TEST(ReadJoiner, ReadsOfOneSlabShareARequestAndEachGetsItsOwnPage) {
  EXPECT_LT(bytes_sent_for_scattered_reads(/*at_once=*/true),
            bytes_sent_for_scattered_reads(/*at_once=*/false) / 3);
}

TEST(ReadJoiner, JoinedReadsAllGoToTheOtherCopyWhenTheirDonorDies) {
  for (const size_t holder : {0, 1}) {
    TestCluster cluster;
    CheckedVolume volume(cluster);
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
    for (uint32_t page = 0; page < kPages; ++page) {
      ASSERT_TRUE(volume.start_read(CheckedVolume::range(page, 1)));
    }
    cluster.crash(cluster.holders().at(holder));
    ASSERT_TRUE(volume.settle());
    EXPECT_EQ(volume.lost_pages(), 0);
    EXPECT_EQ(volume.stats().pages_in, kPages);
  }
}

}  // namespace read_joiner_test
}  // namespace spillway
