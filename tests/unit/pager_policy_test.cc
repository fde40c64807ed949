#include <gtest/gtest.h>

#include <random>

#include "pager/patterns/heat.h"
#include "pager/patterns/rewrites.h"
#include "pager/patterns/spans.h"
#include "pager/patterns/streams.h"
#include "pager/patterns/strides.h"

namespace spillway::pager {
namespace {

constexpr uintptr_t kBase = 1000 * kRegionBytes;
constexpr size_t kLargestWindow = 1024;
const Instant kStart = Instant() + 1h;

uintptr_t page(uint64_t number) {
  return kBase + number * kPageSize;
}

TEST(Streams, FindsAScanInEitherDirectionAmongStrayFaults) {
  for (const int step : {1, -1}) {
    Streams streams(4);
    EXPECT_EQ(streams.note_fault(page(500), false, kLargestWindow).stream, nullptr);
    EXPECT_EQ(streams.note_fault(page(9000), false, kLargestWindow).stream, nullptr);
    const Streams::Advice advice = streams.note_fault(page(500 + step), false, kLargestWindow);
    ASSERT_NE(advice.stream, nullptr);
    EXPECT_EQ(advice.stream->step, step * static_cast<intptr_t>(kPageSize));
    EXPECT_TRUE(advice.send_window);
  }
}

TEST(Streams, GrowsItsWindowUpToTheLargest) {
  Streams streams(4);
  streams.note_fault(page(0), false, kLargestWindow);
  Stream* stream = streams.note_fault(page(1), false, kLargestWindow).stream;
  for (int windows = 0; windows < 20; ++windows) {
    stream->frontier += stream->window * kPageSize;
    ASSERT_EQ(streams.note_fault(stream->frontier, false, kLargestWindow).stream, stream);
  }
  EXPECT_EQ(stream->window, kLargestWindow);
}

TEST(Streams, SeldomSeesOneInRandomFaults) {
  Streams streams(4);
  std::mt19937 random(1);
  constexpr size_t kFaults = 100'000;
  size_t pages_ahead = 0;
  for (size_t i = 0; i < kFaults; ++i) {
    const Streams::Advice advice =
        streams.note_fault(page(random() % 50'000), false, kLargestWindow);
    pages_ahead += advice.send_window ? advice.stream->window : 0;
  }
  EXPECT_LT(pages_ahead, kFaults / 10);
}

// Returns the mean number of pages fetched with a lone fault, once it has had time to learn.
double fetched_for_records_of(size_t record_pages, Spans& spans) {
  constexpr size_t kRecords = 4000;
  size_t total = 0;
  for (size_t record = 0; record < 2 * kRecords; ++record) {
    const uintptr_t start = page(record * 100);
    spans.note_fault(start);
    const size_t fetched = spans.choose(start, kRegionPages);
    if (fetched < record_pages) {
      spans.note_fault(start + fetched * kPageSize);
    }
    total += record >= kRecords ? fetched : 0;
  }
  return static_cast<double>(total) / kRecords;
}

TEST(Spans, FollowsTheLengthOfRecordsUpAndDown) {
  Spans spans;
  EXPECT_EQ(fetched_for_records_of(1, spans), 1);
  EXPECT_NEAR(fetched_for_records_of(8, spans), 8, 1);
  EXPECT_NEAR(fetched_for_records_of(2, spans), 2, 0.25);
}

TEST(Strides, FollowsEachThreadDownItsColumnThoughRowsAreNotWholePages) {
  constexpr intptr_t kRow = 128'000;
  Strides strides;
  for (uintptr_t row = 0; row < 4; ++row) {
    for (const pid_t thread : {1, 2}) {
      const uintptr_t address = kBase + row * kRow + thread * 40'000;
      ASSERT_EQ(strides.note_fault(thread, address, false, kStart).stride, nullptr);
      strides.note_alone(thread, address);
    }
  }
  // The rows between were resident.
  const Strides::Advice advice = strides.note_fault(2, kBase + 9 * kRow + 80'000, false, kStart);
  ASSERT_TRUE(advice.send_window);
  EXPECT_EQ(advice.stride->step, kRow);
  EXPECT_EQ(advice.stride->frontier, kBase + 10 * kRow + 80'000);
  EXPECT_EQ(strides.note_fault(1, kBase + 9 * kRow + 80'000, false, kStart).stride, nullptr);

  const PageSet column = strides.being_walked(kBase - kRegionBytes, kStart);
  EXPECT_TRUE(column.has(index_in_region(kBase - 3 * kRow + 80'000)));
  EXPECT_NEAR(column.size(), kRegionBytes / kRow, 1);
  EXPECT_TRUE(strides.being_walked(kBase, kStart + 1s).empty());
}

TEST(Strides, SeesNoneInRecordsReadAtRandom) {
  std::mt19937 random(1);
  Strides strides;
  for (int fault = 0; fault < 100'000; ++fault) {
    const uintptr_t address = kBase + random() % 10'000 * 20'000;
    ASSERT_EQ(strides.note_fault(1, address, false, kStart).stride, nullptr);
    strides.note_alone(1, address);
  }
}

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
