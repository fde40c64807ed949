#include "agent/governor.h"

#include <gtest/gtest.h>

namespace spillway {
namespace {

// A host of 1000 bytes with a headroom of 100, whose borrowers take all that they are offered.
class GovernorTest : public testing::Test {
 protected:
  void run(Duration duration) {
    constexpr Duration kTick = 250ms;
    for (const Instant end = now_ + duration; now_ < end; now_ += kTick) {
      stalled_ += stalling_ ? kTick / 2 : 0s;
      const uint64_t available = 1000 - used_ - lent_;
      const MemoryReading memory{1000, cache_is_full_ ? 10 : available, available, stalled_};
      const uint64_t affordable = governor_.assess(now_, memory, lent_).affordable;
      reclaims_ += affordable < lent_ ? 1 : 0;
      lent_ = affordable;
    }
  }

  Governor governor_{{.headroom = 100, .pressure_percent = 10, .calm_period = 30s}};
  Instant now_{1h};
  Duration stalled_{};
  bool stalling_ = false;
  bool cache_is_full_ = false;
  uint64_t used_ = 300;
  uint64_t lent_ = 0;
  int reclaims_ = 0;
};

TEST(Governor, DoesNotOfferAgainWhatIsLentButNotYetResident) {
  Governor governor({.headroom = 100});
  const MemoryReading memory{.total = 1000, .free = 700, .available = 700};
  EXPECT_EQ(governor.assess(Instant{1h}, memory, 800, 500).affordable, 850U);
}

TEST(Governor, CanCountActivePageCacheAsUsed) {
  const auto affordable = [](bool keep_active_cache) {
    Governor governor({.headroom = 100, .keep_active_cache = keep_active_cache});
    const MemoryReading memory{.total = 1000, .free = 20, .available = 400, .inactive_cache = 30};
    return governor.assess(Instant{1h}, memory, 500).affordable;
  };
  EXPECT_EQ(affordable(false), 750U);
  EXPECT_EQ(affordable(true), 400U);
}

TEST_F(GovernorTest, SmallSwingsReclaimNothing) {
  for (int i = 0; i < 100; ++i) {
    used_ = i % 2 == 0 ? 300 : 345;
    run(1s);
  }
  EXPECT_EQ(lent_, 550U);
  EXPECT_EQ(reclaims_, 0);
}

TEST_F(GovernorTest, RepeatedBurstsReclaimOnceAndTheOfferReturnsAfterCalm) {
  run(1s);
  for (int i = 0; i < 5; ++i) {
    used_ = 440;
    run(2s);
    EXPECT_EQ(lent_, 410U);
    used_ = 300;
    run(2s);
  }
  EXPECT_EQ(reclaims_, 1);
  run(11s);
  EXPECT_EQ(lent_, 550U);
}

TEST_F(GovernorTest, PressureReclaimsInStepsUntilItEnds) {
  cache_is_full_ = true;
  run(1s);
  stalling_ = true;
  run(1250ms);
  stalling_ = false;
  run(10s);
  EXPECT_EQ(reclaims_, 2);
  EXPECT_EQ(lent_, 310U);
}

TEST_F(GovernorTest, PressureBesidePlentyOfFreeMemoryIsNotOurs) {
  stalling_ = true;
  run(10s);
  EXPECT_EQ(reclaims_, 0);
}

}  // namespace
}  // namespace spillway
