#include "pager/policy/heat.h"

#include <gtest/gtest.h>

#include "pager/policy/rewrites.h"

namespace spillway::pager {
namespace {

constexpr uintptr_t kBase = 1000 * kRegionBytes;
const Instant kStart = Instant() + 1h;

TEST(Rewrites, GivesUpSlotsThatAreKeptInVainButNoticesWhenTheWritingEnds) {
  Rewrites rewrites;
  const auto trips_with_slots_kept = [&](size_t trips, bool written) {
    size_t count = 0;
    for (size_t trip = 0; trip < trips; ++trip) {
      const size_t kept = rewrites.worth_keeping_slots() ? kRegionPages : 0;
      rewrites.note_eviction(kRegionPages, kept, written ? 0 : kept);
      count += kept / kRegionPages;
    }
    return count;
  };
  EXPECT_EQ(trips_with_slots_kept(100, false), 100);
  EXPECT_LT(trips_with_slots_kept(100, true), 12);
  EXPECT_GT(trips_with_slots_kept(100, false), 80);
  for (int round = 0; round < 10; ++round) {
    trips_with_slots_kept(1, true);
    EXPECT_EQ(trips_with_slots_kept(2, false), 2);
  }
}

TEST(Heat, FetchesNothingWholeWhileThatKeepsUndoingSweeps) {
  const Score score{.page_seconds = 100, .faults = 9};
  EXPECT_EQ((Experience{.all = score, .sweeps = 100, .undone = 10}.exchange()), 10);
  EXPECT_EQ((Experience{.all = score, .sweeps = 100, .undone = 60}.exchange()), 0);
}

TEST(Heat, CountsEveryRoundOfARegionThatKeepsComingBackWhole) {
  Heat restless(kBase, kStart);
  Instant now = kStart;
  for (int round = 0; round < 20; ++round) {
    restless.sweep(~PageSet(), {}, now);
    for (size_t fault = 0; restless.note_fault(fault, 1, now) < kRegionPages; ++fault) {
      now += 10us;
    }
  }
  restless.sweep(~PageSet(), {}, now);  // As it happens, it is out when the survey comes.
  Experience experience;
  restless.contribute(experience, now + 1ms);
  EXPECT_GT(experience.all.payoff(), 0);
  EXPECT_EQ(experience.exchange(), 0);
}

TEST(Heat, PrefersWhatALoopHasJustLeftToWhatItIsAboutToReach) {
  Heat behind(kBase, kStart);
  Heat ahead(kBase, kStart);
  for (const Duration lap : {1s, 2s}) {
    ahead.note_passed(kStart + lap + 100ms);
    behind.note_passed(kStart + lap + 900ms);
  }
  const Instant now = kStart + 3s;
  EXPECT_GT(behind.payoff({}, now), 4 * ahead.payoff({}, now));
}

// Evicts a whole region and faults its pages back at a steady rate. Returns the largest fetch.
size_t largest_fetch(Duration between_faults, Payoff exchange) {
  Heat heat(kBase, kStart);
  heat.sweep(~PageSet(), {}, kStart);
  size_t largest = 0;
  for (size_t fault = 0; fault < 20; ++fault) {
    const Instant now = kStart + between_faults * (fault + 1);
    largest = std::max(largest, heat.note_fault(fault, exchange, now));
    heat.note_arrived(1, ~PageSet::within(0, Range::of_pages(0, fault + 1)), now);
  }
  return largest;
}

TEST(Heat, FetchesARegionWholeOnlyIfItIsHotterThanWhatWouldMakeWay) {
  EXPECT_EQ(largest_fetch(100us, 1), kRegionPages);
  EXPECT_EQ(largest_fetch(100us, 0.05F), 1);
  EXPECT_EQ(largest_fetch(10ms, 1), 1);
}

// Faults back some of a sample, as fast as given. Returns the region's payoff a second later.
Payoff payoff_after_sampling(size_t faults, Duration between_faults) {
  Heat heat(kBase, kStart);
  PageSet out = heat.sample(~PageSet(), {}, kStart);
  EXPECT_EQ(out.size(), Sample::kPages);
  for (size_t fault = 1; fault <= faults; ++fault) {
    const size_t page = out.next(0);
    heat.note_fault(page, 0, kStart + between_faults * fault);
    out.remove(page);
    heat.note_arrived(1, out, kStart + between_faults * fault);
  }
  return heat.payoff({}, kStart + 1s);
}

TEST(Heat, LearnsFromASampleWhatAgeCannotTell) {
  const Payoff unsampled = Heat(kBase, kStart).payoff({}, kStart + 1s);
  EXPECT_GE(payoff_after_sampling(0, 0s), 8 * unsampled);
  EXPECT_LE(payoff_after_sampling(Sample::kPages, 1ms), unsampled);
  EXPECT_LT(payoff_after_sampling(4, 200ms), payoff_after_sampling(0, 0s) / 4);
}

TEST(Heat, SparesAPageThatHasComeBackButNotForEver) {
  Heat heat(kBase, kStart);
  heat.sweep(~PageSet(), {}, kStart);
  heat.note_fault(7, 0, kStart + 1s);
  EXPECT_FALSE(heat.sweep(~PageSet(), {}, kStart + 2s).has(7));
  EXPECT_TRUE(heat.sweep(~PageSet(), {}, kStart + 3s).has(7));
}

}  // namespace
}  // namespace spillway::pager
