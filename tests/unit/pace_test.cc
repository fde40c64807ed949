#include "volume/pace.h"

#include <gtest/gtest.h>

#include "base/size.h"

namespace spillway {
namespace {

TEST(Pace, GoesEvenlyAtFirstAndAtTheLimitOnceItIsOverdue) {
  const Instant start(1h);
  Pace pace;
  pace.set_backlog(start, kGiB);
  EXPECT_EQ(pace.rate(start, kGiB), kGiB / 8);
  pace.set_backlog(start + 20s, 100 * kMiB);
  EXPECT_EQ(pace.rate(start + 20s, kGiB), kGiB);
}

}  // namespace
}  // namespace spillway
