#include <gtest/gtest.h>

#include "adviser/meter.h"
#include "adviser/policy.h"

namespace spillway::adviser {
namespace {

// Gives a policy one reading after another, a millisecond apart.
struct Watched {
  static constexpr uint64_t kLimit = 1 * kGiB;
  static constexpr uint64_t kTotal = 2 * kGiB;

  explicit Watched(int cgroup_version) : policy(cgroup_version, /*cpus=*/4) {}

  void hold(uint64_t resident, uint64_t swapped) {
    seen.charges.resident = seen.usage.evictable = resident;
    seen.charges.swap = seen.usage.swapped = swapped;
    seen.usage.needed = resident + swapped;
  }

  Advice after(Duration time, uint64_t paged_in_per_second = 0) {
    Advice advice;
    for (const Instant end = seen.now + time; seen.now < end;) {
      seen.now += 1ms;
      seen.usage.paged_in += paged_in_per_second / 1000;
      advice = policy.advise(allowance, seen);
    }
    return advice;
  }

  Policy policy;
  Allowance allowance{.limit = kLimit, .total = kTotal};
  Observation seen;
};

TEST(AdviserPolicy, LeavesAContainerThatFitsAlone) {
  Watched watched(1);
  watched.hold(Watched::kLimit, 0);
  EXPECT_EQ(watched.after(1s).reclaimers, 0);
  watched.seen.usage.needed = Watched::kLimit / 2;  // The rest is page cache.
  const Advice advice = watched.after(1s);
  EXPECT_FALSE(advice.is_full);
  EXPECT_EQ(advice.reclaimers, 0);
  EXPECT_GE(advice.next_look, 10ms);
}

TEST(AdviserPolicy, LeavesMemoryMaxAloneUntilTheLimitIsNear) {
  EXPECT_TRUE(is_safe_at_own_limit(200 * kMiB, 149 * kMiB, /*is_raised=*/false));
  EXPECT_FALSE(is_safe_at_own_limit(200 * kMiB, 151 * kMiB, /*is_raised=*/false));
  EXPECT_FALSE(is_safe_at_own_limit(200 * kMiB, 101 * kMiB, /*is_raised=*/true));
  EXPECT_TRUE(is_safe_at_own_limit(200 * kMiB, 99 * kMiB, /*is_raised=*/true));
  EXPECT_FALSE(is_safe_at_own_limit(8 * kGiB, 6 * kGiB, /*is_raised=*/false));
  EXPECT_FALSE(is_safe_at_own_limit(63 * kMiB, 0, /*is_raised=*/false));
}

TEST(AdviserPolicy, HeadroomFollowsDemandAndIsBounded) {
  Watched watched(1);
  watched.hold(Watched::kLimit - 4 * kMiB, 512 * kMiB);
  EXPECT_EQ(watched.after(1s).reclaimers, 0);
  EXPECT_GT(watched.after(100ms, 1 * kGiB).reclaimers, 1);
  EXPECT_EQ(watched.after(10s).reclaimers, 0);
  watched.hold(Watched::kLimit - Watched::kLimit / 8, 512 * kMiB);
  EXPECT_EQ(watched.after(1s, 100 * kGiB).reclaimers, 0);
}

TEST(AdviserPolicy, KillsPastTheTotalButNotForOneReading) {
  Watched watched(2);
  const auto verdict_at = [&](uint64_t needed, Duration time) {
    watched.hold(Watched::kLimit / 2, needed - Watched::kLimit / 2);
    return watched.after(time).verdict;
  };
  EXPECT_EQ(verdict_at(Watched::kTotal + 64 * kMiB, 1ms), Verdict::kLive);
  EXPECT_EQ(verdict_at(Watched::kTotal, 1s), Verdict::kLive);
  EXPECT_EQ(verdict_at(Watched::kTotal + 2 * kMiB, 1ms), Verdict::kLive);
  EXPECT_EQ(verdict_at(Watched::kTotal + 2 * kMiB, 20ms), Verdict::kPastTotal);
}

// Bugs 824 and 825.
TEST(AdviserPolicy, CountsWhatTheKernelCanDropOnlyOnceItHasGivenUp) {
  Watched watched(1);
  watched.hold(Watched::kLimit, Watched::kLimit + 64 * kMiB);
  watched.seen.usage.droppable = 64 * kMiB;
  EXPECT_EQ(watched.after(10s).verdict, Verdict::kLive);
  watched.seen.charges.has_oom_waiters = true;
  EXPECT_EQ(watched.after(2s).verdict, Verdict::kPastTotal);
}

// Bug 990.
TEST(AdviserPolicy, CountsCachesThatReclaimCannotShrink) {
  Watched watched(2);
  watched.hold(Watched::kLimit / 2, Watched::kTotal - 64 * kMiB);
  watched.seen.usage.evictable = 0;
  watched.seen.usage.droppable = Watched::kLimit / 2;
  for (int round = 0; round < 3; ++round) {
    watched.seen.usage.droppable -= kMiB;
    const Advice advice = watched.after(40s);
    EXPECT_EQ(advice.verdict, Verdict::kLive);
    EXPECT_GT(advice.reclaimers, 0);
  }
  EXPECT_EQ(watched.after(10s).verdict, Verdict::kPastTotal);
}

// Bug 826.
TEST(AdviserPolicy, ReclaimsPagesInTransitBeforeTheyDecideAKill) {
  Watched watched(2);
  watched.hold(Watched::kLimit / 2, Watched::kTotal - Watched::kLimit / 2 + 64 * kMiB);
  watched.seen.usage.in_transit = 64 * kMiB;
  const Advice advice = watched.after(10s);
  EXPECT_EQ(advice.verdict, Verdict::kLive);
  EXPECT_GT(advice.reclaimers, 0);
  watched.seen.usage.in_transit = 32 * kMiB;
  EXPECT_EQ(watched.after(20ms).verdict, Verdict::kPastTotal);
}

// Bug 500.
TEST(AdviserPolicy, WakesAThreadThatWaitsThoughThereIsRoom) {
  Watched watched(1);
  watched.hold(Watched::kLimit / 2, 0);
  watched.seen.charges.has_oom_waiters = true;
  EXPECT_GT(watched.after(1ms).reclaimers, 0);
}

TEST(AdviserPolicy, AContainerWaitsForAsLongAsItHasPagesThatCouldLeave) {
  Watched watched(1);
  watched.hold(Watched::kLimit, 0);
  watched.seen.charges.has_oom_waiters = true;
  const Advice advice = watched.after(60s);
  EXPECT_EQ(advice.verdict, Verdict::kLive);
  EXPECT_TRUE(advice.waiting);
  EXPECT_GT(advice.reclaimers, 0);
  EXPECT_EQ(advice.overdraft, 0);
  watched.seen.usage.evictable = 0;
  EXPECT_EQ(watched.after(1ms).verdict, Verdict::kLive) << "reclaim may have them all in hand";
  watched.seen.usage.unevictable = Watched::kLimit;
  EXPECT_EQ(watched.after(1ms).verdict, Verdict::kCannotBePaged);
}

TEST(AdviserPolicy, TellsOfWritesThatDoNotEnd) {
  Watched watched(1);
  watched.hold(Watched::kLimit, 0);
  watched.seen.usage.writeback = 1 * kMiB;
  EXPECT_FALSE(watched.after(500ms).waiting);
  EXPECT_TRUE(watched.after(1s).waiting);
  EXPECT_FALSE(watched.after(2s, 1 * kMiB).waiting);
}

TEST(AdviserPolicy, KeepsTheKillingLimitOfVersion2AheadOfAStuckContainer) {
  Watched watched(2);
  watched.hold(Watched::kLimit, 0);
  EXPECT_EQ(watched.after(10ms).overdraft, 0);
  for (uint64_t resident = Watched::kLimit; resident < Watched::kTotal; resident += 16 * kMiB) {
    watched.hold(resident, 0);
    EXPECT_GT(Watched::kLimit + watched.after(100ms).overdraft, resident + 64 * kMiB);
  }
  watched.hold(watched.allowance.throttle_from(), 512 * kMiB);
  EXPECT_EQ(watched.after(1ms).overdraft, 0);
  watched.seen.swap_is_nearly_full = true;
  EXPECT_GT(watched.after(1ms).overdraft, 0);
}

TEST(AdviserPolicy, WantsALoanAheadOfNeedAndUpToTheTotal) {
  Watched watched(1);
  watched.hold(Watched::kLimit - 64 * kMiB, 0);
  EXPECT_GT(watched.after(1ms).wanted_loan, 0);
  watched.hold(Watched::kLimit, Watched::kLimit);
  EXPECT_EQ(watched.after(1ms).wanted_loan, Watched::kTotal - Watched::kLimit);
  watched.hold(64 * kMiB, 0);
  EXPECT_GT(watched.after(1s).wanted_loan, 0);
  EXPECT_EQ(watched.after(5s).wanted_loan, 0);
}

TEST(AdviserFigures, CountWhatHasLeftWhetherItStaysComesBackOrIsFreed) {
  ContainerStats stats;
  add_reading(stats, {.swapped = 100});
  add_reading(stats, {.swapped = 100, .paged_in = 30});
  add_reading(stats, {.swapped = 0, .paged_in = 30});
  EXPECT_EQ(stats.paged_out_bytes, 130);
  EXPECT_EQ(stats.peak_swapped_bytes, 100);
}

}  // namespace
}  // namespace spillway::adviser
