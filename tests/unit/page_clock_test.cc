#include "policy/eviction/page_clock.h"

#include <gtest/gtest.h>

namespace spillway::policy {
namespace {

// Three full regions, with their bits clear.
class PageClockTest : public testing::Test, public RegionSource {
 protected:
  PageClockTest() {
    for (RegionSample& region : regions_) {
      region.present.fill(0xffff);
    }
  }

  std::vector<RegionId> list() override {
    return {{1, 0}, {1, kRegionBytes}, {1, 2 * kRegionBytes}};
  }
  std::optional<RegionSample> sample(RegionId id) override {
    return regions_.at(id.start / kRegionBytes);
  }

  std::vector<Advice> go_round(Instant now) {
    std::vector<Advice> all;
    while (const std::optional<Advice> advice = clock_.take_victim(now)) {
      all.push_back(*advice);
    }
    return all;
  }

  std::array<RegionSample, 3> regions_{};
  PageClock clock_{*this};
};

TEST_F(PageClockTest, TakesThePresentPagesThatAreUnused) {
  regions_[0].accessed.fill(0xffff);
  regions_[1].present = {};
  regions_[2].present.fill(0x00ff);
  regions_[2].accessed.fill(0x000f);
  const std::vector<Advice> round = go_round(Instant{1h});
  ASSERT_EQ(round.size(), 2);
  EXPECT_EQ(round[0].first.start, 2 * kRegionBytes);
  EXPECT_EQ(round[0].pages[7], 0x00f0);
  EXPECT_EQ(round[0].freed_bytes, kRegionBytes / 4);
  EXPECT_EQ(round[1].first.start, 0);
  EXPECT_EQ(round[1].freed_bytes, 0);
}

TEST_F(PageClockTest, GivesEachPageTimeToBeUsed) {
  const Instant began{1h};
  EXPECT_EQ(go_round(began).size(), regions_.size());
  EXPECT_TRUE(go_round(began + 100ms).empty());
  EXPECT_EQ(go_round(began + 10s).size(), regions_.size());
}

}  // namespace
}  // namespace spillway::policy
