#include "adviser/tier_policy.h"

#include <gtest/gtest.h>

namespace spillway::adviser {
namespace {

class TierPolicyTest : public testing::Test {
 protected:
  TierState decide() { return policy_.decide(pool_, {&user_, 1}); }

  // Plays the kernel: pages that shrink by `ratio` leave, a MiB between readings.
  void page_out(uint64_t bytes, uint64_t ratio) {
    for (uint64_t done = 0; done < bytes; done += kMiB) {
      user_.swapped += kMiB;
      if (decide() == TierState::kOpen) {
        pool_.stored += kMiB;
        pool_.held += kMiB;
        user_.compressed = pool_.size += kMiB / ratio;
      } else {
        pool_.written_to_device += kMiB;
      }
    }
  }

  TierPolicy policy_;
  PoolReading pool_;
  TierUser user_{.limit = kGiB, .evictable = 700 * kMiB};
};

TEST_F(TierPolicyTest, KeepsPagesThatShrinkUpToAQuarterOfTheLimit) {
  page_out(512 * kMiB, 4);
  EXPECT_EQ(pool_.written_to_device, 0);
  page_out(kGiB, 4);
  EXPECT_EQ(pool_.size, kGiB / 4);
}

TEST_F(TierPolicyTest, OnlySamplesPagesThatDoNotShrinkAndNoticesBetterOnes) {
  page_out(200 * kMiB, 8);
  page_out(500 * kMiB, 1);
  EXPECT_GT(pool_.written_to_device, 450 * kMiB);
  page_out(500 * kMiB, 4);
  EXPECT_LT(pool_.written_to_device, 520 * kMiB);
}

TEST_F(TierPolicyTest, PagesThatComeBackDoNotFlatterASample) {
  page_out(100 * kMiB, 2);
  ASSERT_EQ(decide(), TierState::kOpen);
  pool_.stored += 8 * kMiB;
  pool_.loaded += 16 * kMiB;
  pool_.held -= 8 * kMiB;  // The pool's size is as it was, so the new pages did not shrink.
  EXPECT_EQ(decide(), TierState::kClosed);
}

TEST_F(TierPolicyTest, IsClosedToASmallContainer) {
  user_.limit = 128 * kMiB;
  page_out(64 * kMiB, 8);
  EXPECT_EQ(pool_.held, 0);
}

TEST_F(TierPolicyTest, WaitsForALimitToComeDown) {
  page_out(200 * kMiB, 4);
  user_.unpaid = 20 * kMiB;
  EXPECT_EQ(decide(), TierState::kClosed);
  user_.unpaid = 0;
  EXPECT_EQ(decide(), TierState::kOpen);
}

TEST_F(TierPolicyTest, DrainsWhollyWhenLittleElseCanLeave) {
  page_out(400 * kMiB, 4);
  user_.evictable = 90 * kMiB;
  EXPECT_EQ(decide(), TierState::kDraining);
  user_.compressed = pool_.size = 50 * kMiB;
  EXPECT_EQ(decide(), TierState::kDraining);
  user_.compressed = pool_.size = pool_.held = 0;
  EXPECT_EQ(decide(), TierState::kOpen);
}

TEST_F(TierPolicyTest, DrainsWhenTheLimitFalls) {
  page_out(800 * kMiB, 4);
  user_.limit /= 2;
  EXPECT_EQ(decide(), TierState::kDraining);
}

TEST_F(TierPolicyTest, DrainsPagesThatNobodyWantsWhileOthersComeFromTheDevice) {
  page_out(400 * kMiB, 4);
  pool_.read_from_device += 400 * kMiB;
  pool_.loaded += 200 * kMiB;
  EXPECT_EQ(decide(), TierState::kOpen);
  pool_.read_from_device += 400 * kMiB;
  EXPECT_EQ(decide(), TierState::kDraining);
}

}  // namespace
}  // namespace spillway::adviser
