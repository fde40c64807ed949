#include "pager/policy/heat.h"

#include <gtest/gtest.h>

#include "pager/policy/ranking.h"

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

float score_of(Heat& heat, Instant now, const EvictionStats& stats = {}) {
  return heat.score_as_victim(stats, 0, now);
}

TEST(Heat, PrefersWhatALoopHasJustLeftToWhatItIsAboutToReach) {
  Heat behind(kBase, kStart);
  Heat ahead(kBase, kStart);
  for (const Duration lap : {1s, 2s}) {
    ahead.note_passed(kStart + lap + 100ms);
    behind.note_passed(kStart + lap + 900ms);
  }
  EXPECT_GT(score_of(behind, kStart + 3s), 4 * score_of(ahead, kStart + 3s));
}

// Evicts a whole region, and has it come back after so long and with so many faults.
Heat after_absence(Duration absence, size_t faults) {
  Heat heat(kBase, kStart);
  heat.evict(~PageSet(), {}, kStart + 10s - absence);
  for (size_t fault = 0; fault < faults; ++fault) {
    heat.note_fault(fault, kStart + 10s);
  }
  heat.note_expected(kStart + 10s);
  heat.note_arrived(kRegionPages, {}, kStart + 10s);
  return heat;
}

TEST(Heat, PrefersWhatStayedOutLongAndCameBackWithFewFaults) {
  const Instant now = kStart + 10s + 100ms;
  Heat best = after_absence(3s, 4);
  Heat brief = after_absence(10ms, 4);
  Heat costly = after_absence(3s, 400);
  EXPECT_GT(score_of(best, now), 10 * score_of(brief, now));
  EXPECT_GT(score_of(best, now), 5 * score_of(costly, now));
  EXPECT_LT(score_of(best, kStart + 10s + 1ms), score_of(best, now) / 10) << "it is still in use";
}

// Faults back some of a sample, as fast as given. Returns the region's score a second later.
float score_after_sampling(size_t faults, Duration between_faults) {
  Heat heat(kBase, kStart);
  PageSet out = heat.sample(~PageSet(), {}, kStart);
  EXPECT_EQ(out.size(), Sample::kPages);
  for (size_t fault = 1; fault <= faults; ++fault) {
    const size_t page = out.next(0);
    heat.note_fault(page, kStart + between_faults * fault);
    out.remove(page);
    heat.note_arrived(1, out, kStart + between_faults * fault);
  }
  return score_of(heat, kStart + 1s);
}

TEST(Heat, LearnsFromASampleWhatAgeCannotTell) {
  Heat unsampled(kBase, kStart);
  EXPECT_GE(score_after_sampling(0, 0s), 7.9 * score_of(unsampled, kStart + 1s));
  EXPECT_LE(score_after_sampling(Sample::kPages, 1ms), score_of(unsampled, kStart + 1s));
  EXPECT_LT(score_after_sampling(4, 200ms), score_after_sampling(0, 0s) / 4);
}

// The best of an old region that was never evicted and is dirty, and a clean one that stayed out
// for two seconds, once regions of the first kind have been found to stay out for so long.
uintptr_t first_victim(float old_ones_stay_out) {
  EvictionStats stats;
  stats.add(Evidence::kNeverEvicted, {1e5F * old_ones_stay_out, 1e5F, 2e3F});
  Heat old(kBase, kStart - 1min);
  Heat known = after_absence(2s, 10);
  Ranking ranking(stats, 1, false, kStart + 10s + 200ms);
  ranking.consider({0, 1}, old, {.resident = kRegionPages});
  ranking.consider({0, 2}, known, {.resident = kRegionPages, .clean = kRegionPages});
  return ranking.victims().back().base;
}

TEST(Ranking, TrustsAgeOnlyInAProgramWhoseOldMemoryIsCold) {
  EXPECT_EQ(first_victim(100), 1);
  EXPECT_EQ(first_victim(2), 2);
}

TEST(Heat, SparesAPageThatHasComeBackButNotForEver) {
  Heat heat(kBase, kStart);
  heat.evict(~PageSet(), {}, kStart);
  heat.note_singled_out(PageSet::only(7));
  EXPECT_FALSE(heat.evict(~PageSet(), {}, kStart + 2s).has(7));
  EXPECT_TRUE(heat.evict(~PageSet(), {}, kStart + 3s).has(7));
}

}  // namespace
}  // namespace spillway::pager
