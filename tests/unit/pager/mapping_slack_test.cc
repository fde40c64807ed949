#include "pager/limit/mapping_slack.h"

#include <gtest/gtest.h>

namespace spillway::pager {
namespace {

constexpr int64_t kRegistrationWatermark = 128 * kMiB;

// Scans every 10 ms for a while, with a process that shrinks by so much between every other two.
int64_t slack_after(MappingSlack& slack, Instant& now, Duration time, uint64_t temporary,
                    int64_t limit = 4 * kGiB) {
  const MemoryBudget::Reading reading{.limit = limit,
                                      .usual_watermarks = {.registration = kRegistrationWatermark}};
  for (const Instant end = now + time; now < end; now += 20ms) {
    slack.note_resize(kGiB, kGiB + temporary);
    slack.review(reading, now);
    slack.note_resize(kGiB + temporary, kGiB);
    slack.review(reading, now + 10ms);
  }
  return slack.review(reading, now);
}

TEST(MappingSlack, IsKeptOnlyWhileMuchIsUnmapped) {
  MappingSlack slack;
  Instant now{1h};
  EXPECT_EQ(slack_after(slack, now, 10s, kMiB), 0);
  EXPECT_EQ(slack_after(slack, now, 1s, 8 * kMiB), kRegistrationWatermark);
  EXPECT_EQ(slack_after(slack, now, 2s, 0), 0);
}

TEST(MappingSlack, IsNotTakenFromASmallLimit) {
  MappingSlack slack;
  Instant now{1h};
  EXPECT_EQ(slack_after(slack, now, 1s, 8 * kMiB, 2 * kGiB), 0);
}

}  // namespace
}  // namespace spillway::pager
