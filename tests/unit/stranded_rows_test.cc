#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

TEST(StrandedRows, KeepNoOtherStripeFromBeingDecodedAndRepaired) {
  constexpr uint32_t kStripePages = 4 * kTestSlabPages;
  TestCluster cluster({.donors = 12, .racks = 12});
  const auto lend_only = [&](const std::set<size_t>& donors) {
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.donor(i).set_offer(donors.contains(i) ? 64 * kTestSlabSize : 0);
    }
  };
  CheckedVolume volume(cluster, "4+2");
  const auto stranded = CheckedVolume::range(0, 2 * kStripePages);
  const auto decodable = CheckedVolume::range(2 * kStripePages, kStripePages);
  lend_only({0, 1, 2, 3, 4, 5});
  ASSERT_TRUE(volume.write(stranded));
  lend_only({});
  cluster.world().run_for(5s);
  // The primary holds the first column of the next stripe too, so that must be decoded.
  const Address first = volume.volume().placement().front().donors.front();
  size_t primary = 0;
  while (cluster.donor(primary).address() != first) {
    ++primary;
  }
  const std::array<size_t, 3> lost = {primary, (primary + 1) % 6, (primary + 2) % 6};
  lend_only({primary, 6, 7, 8, 9, 10});
  ASSERT_TRUE(volume.write(decodable));
  lend_only({6, 7, 8, 9, 10, 11});
  for (const size_t silent : lost) {
    cluster.machine(silent).set_isolated(true);
  }
  for (uint32_t page = 0; page < stranded.size(); page += kMaxBatchPages) {
    ASSERT_TRUE(volume.start_read(CheckedVolume::range(page, kMaxBatchPages)));
  }
  cluster.world().run_for(30s);
  EXPECT_GT(volume.stats().unreachable_bytes, 256 * kTestPageSize);  // More than there are rows.
  EXPECT_EQ(volume.stats().degraded_bytes, volume.stats().unreachable_bytes);
  EXPECT_GT(volume.stats().pages_repaired, 0);

  for (const size_t silent : lost) {
    cluster.machine(silent).set_isolated(false);
  }
  EXPECT_TRUE(volume.settle() && volume.read_all());
}

TEST(StrandedRows, ThatDoNotDecodeAreNotGatheredAgainAndAgain) {
  TestCluster cluster({.donors = 6, .racks = 6});
  CheckedVolume volume(cluster, "4+2");
  const auto pages = CheckedVolume::range(0, 16 * kTestSlabPages);
  ASSERT_TRUE(volume.write(pages));
  for (const size_t damaged : {0, 1}) {
    for (std::vector<std::byte>& slab : cluster.machine(damaged).memory().slabs()) {
      std::ranges::fill(slab, std::byte{1});
    }
  }
  cluster.machine(2).set_isolated(true);
  for (uint32_t page = 0; page < pages.size(); page += kMaxBatchPages) {
    ASSERT_TRUE(volume.start_read(CheckedVolume::range(page, kMaxBatchPages)));
  }
  cluster.world().run_for(10s);
  const uint64_t before = cluster.donor(3).stats().read_bytes;
  cluster.world().run_for(1s);
  EXPECT_LT(cluster.donor(3).stats().read_bytes - before, 2 * volume.stored_bytes());

  cluster.machine(2).set_isolated(false);
  EXPECT_TRUE(volume.settle() && volume.read_all());
}

}  // namespace
}  // namespace spillway
