#include "swap/area_priorities.h"

#include <gtest/gtest.h>

#include "base/size.h"

namespace spillway::swap {
namespace area_priorities_test {

constexpr Instant kStart = Instant() + 1h;
constexpr RealTimeNeed::Reading kCalm{.total_bytes = 64 * kGiB, .available_bytes = 9 * kGiB};

bool is_needed_at_once(const RealTimeNeed::Reading& reading) {
  return RealTimeNeed().is_needed(kStart, reading);
}

TEST(RealTimeNeed, BeginsBelowAnEighthOfTheMemoryOrFourGibibytes) {
  EXPECT_FALSE(is_needed_at_once(kCalm));
  EXPECT_TRUE(is_needed_at_once({.total_bytes = 64 * kGiB, .available_bytes = 7 * kGiB}));
  EXPECT_FALSE(is_needed_at_once({.total_bytes = 8 * kGiB, .available_bytes = 5 * kGiB}));
  EXPECT_TRUE(is_needed_at_once({.total_bytes = 8 * kGiB, .available_bytes = 3 * kGiB}));
}

TEST(RealTimeNeed, IsAssumedIfTheMemoryCannotBeRead) {
  EXPECT_TRUE(is_needed_at_once({}));
}

TEST(RealTimeNeed, AThreadIsStarvedIfItWaitsLongAndFarLongerThanItRuns) {
  EXPECT_TRUE(RealTimeNeed::is_starved(4ms, 40ms));
  EXPECT_FALSE(RealTimeNeed::is_starved(50ms, 50ms));
  EXPECT_FALSE(RealTimeNeed::is_starved(1ms, 5ms));
}

TEST(RealTimeNeed, BeginsWithAStarvedThreadAndOutlastsThat) {
  RealTimeNeed need;
  RealTimeNeed::Reading reading = kCalm;
  EXPECT_FALSE(need.is_needed(kStart, reading));
  reading.is_a_thread_starved = true;
  EXPECT_TRUE(need.is_needed(kStart + 100ms, reading));
  EXPECT_TRUE(need.is_needed(kStart + 1s, kCalm));
  EXPECT_FALSE(need.is_needed(kStart + 6s, kCalm));
}

}  // namespace area_priorities_test
}  // namespace spillway::swap
