// A volume gives slabs back when pages are discarded, however those are scattered.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

// The protection, and whether the remaining pages are being read and rewritten meanwhile.
class ScatteredDiscards : public testing::TestWithParam<std::tuple<const char*, bool>> {};
INSTANTIATE_TEST_SUITE_P(Compaction, ScatteredDiscards,
                         testing::Combine(testing::Values("2", "4+2"), testing::Bool()));

// The slack is that of docs/volume.md: 28% of the live pages, and four stripes.
TEST_P(ScatteredDiscards, LeaveDonorsWithWhatTheRestNeedsAndTheStatedSlack) {
  constexpr uint32_t kPages = 512 * kTestSlabPages;
  const auto [protection, is_busy] = GetParam();
  TestCluster cluster({.donors = 6, .racks = 6, .slabs_each = 256});
  CheckedVolume volume(cluster, protection);
  sim::World& world = cluster.world();
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  for (uint32_t page = 1; page < kPages; page += 2) {
    volume.discard(CheckedVolume::range(page, 1));
  }
  const auto some_live_pages = [&] {
    CheckedVolume::Pages pages;
    const uint32_t first = 2 * world.random().below(kPages / 2);
    for (uint32_t i = 0; i < 16; ++i) {
      pages.push_back(PageNumber{(first + 2 * i) % kPages});
    }
    return pages;
  };
  for (const Instant end = world.now() + 30s; world.now() < end; world.run_for(10ms)) {
    if (is_busy) {
      volume.start_write(some_live_pages());
      volume.start_read(some_live_pages());
    }
  }
  const Protection shape = *Protection::parse(protection);
  const uint64_t needed = volume.stored_bytes() * shape.width() / shape.data;
  EXPECT_LE(cluster.lent_bytes(), needed * 128 / 100 + 4 * kTestSlabSize * shape.width());
  EXPECT_TRUE(volume.read_all());
}

TEST(Compaction, ScatteredRewritesGoOnInACodedPoolWithNoRoomForAnotherStripe) {
  constexpr uint32_t kPages = 15 * kTestSlabPages;
  TestCluster cluster({.donors = 6, .racks = 6, .slabs_each = 4});
  CheckedVolume volume(cluster, "4+2");
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  for (uint32_t i = 0; i < kPages; ++i) {
    const uint32_t first = cluster.world().random().below(kPages - 2);
    ASSERT_TRUE(volume.write(CheckedVolume::range(first, 1 + i % 3), 2s)) << i;
  }
  cluster.crash(0);
  cluster.crash(1);
  EXPECT_TRUE(volume.read_all());
}

}  // namespace
}  // namespace spillway
