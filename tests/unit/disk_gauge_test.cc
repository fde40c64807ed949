#include "donor/disk_gauge.h"

#include <gtest/gtest.h>

#include "base/size.h"

namespace spillway {
namespace {

constexpr uint64_t kRate = 100 * kMiB;

// Like the kernel's throttle, the disk takes a tenth of a second's worth at once. It gets so many
// rations of work, and then rests for so many.
uint64_t rate_measured(uint64_t assumed_rate, int work, int rest) {
  DiskGauge gauge(nullptr, assumed_rate);
  uint64_t saved = 0;
  for (int ms = 0; ms < 30'000; ms += 5) {
    const int into_cycle = ms % (100 * (work + rest));
    saved += into_cycle % 100 == 5 && into_cycle < 100 * work ? kRate / 10 : 0;
    gauge.measure(Instant(1h + ms * 1ms), saved, rest == 0 || into_cycle < 100 * work - 95);
  }
  return gauge.rate();
}

TEST(DiskGauge, IsNotFooledByADiskThatWorksInBursts) {
  EXPECT_NEAR(rate_measured(kRate / 2, 1, 0), kRate, kRate / 5);
  EXPECT_NEAR(rate_measured(kRate * 2, 1, 0), kRate, kRate / 5);
  EXPECT_NEAR(rate_measured(kRate / 2, 1, 2), kRate, kRate / 5);
  EXPECT_NEAR(rate_measured(kRate / 2, 4, 2), kRate, kRate / 5);
}

TEST(DiskGauge, DoesNotTakeTheFirstBurstForTheRate) {
  DiskGauge gauge(nullptr, 0);
  gauge.measure(Instant(1h), 0, true);
  EXPECT_EQ(gauge.rate(), 0);
  gauge.measure(Instant(1h + 1ms), kRate / 10, true);
  EXPECT_GT(gauge.rate(), kRate * 9 / 10);
  EXPECT_LE(gauge.rate(), kRate);
}

}  // namespace
}  // namespace spillway
