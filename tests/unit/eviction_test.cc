// The planner, driven by traces of a model process, and judged by Belady's bound.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "policy/eviction/fault_pattern.h"
#include "policy/eviction/headroom.h"
#include "policy/eviction/planner.h"

namespace spillway::policy {
namespace {

// The regions that a program uses, in order.
using RegionTrace = std::vector<size_t>;

RegionTrace loops_over(size_t first, size_t count, int passes) {
  RegionTrace trace;
  for (size_t use = 0; use < count * passes; ++use) {
    trace.push_back(first + use % count);
  }
  return trace;
}

// The page-ins of a policy that knows the future, once every region has been written in order.
size_t fewest_region_ins(const RegionTrace& uses, size_t regions, size_t limit) {
  RegionTrace trace = loops_over(0, regions, 1);
  trace.insert(trace.end(), uses.begin(), uses.end());
  std::vector<size_t> next_use(trace.size());
  std::vector<size_t> latest(regions, SIZE_MAX);
  for (size_t use = trace.size(); use-- > 0;) {
    next_use[use] = std::exchange(latest[trace[use]], use);
  }
  std::set<std::pair<size_t, size_t>> resident;  // By next use.
  size_t misses = 0;
  for (size_t use = 0; use < trace.size(); ++use) {
    if (resident.erase({use, trace[use]}) == 0) {
      ++misses;
      if (resident.size() == limit) {
        resident.erase(std::prev(resident.end()));
      }
    }
    resident.emplace(next_use[use], trace[use]);
  }
  return misses - regions;
}

// One process that uses the same pages of a region each time, and has written all its regions in
// order. Advice takes effect at once. If the planner has no victim, the next region in turn goes.
class ModelTables : public RegionSource {
 public:
  struct Counts {
    size_t region_ins = 0;
    size_t small_bits_set = 0;
    size_t huge_outs = 0;
    size_t splits = 0;
    size_t small_dirty_outs = 0;
  };

  ModelTables(size_t regions, size_t limit, uint16_t pages_of_chunk = 0xffff)
      : limit_(limit), pages_of_chunk_(pages_of_chunk), regions_(regions) {
    run(loops_over(0, regions, 1));
  }

  Counts counts;
  bool is_shared = false;          // Its page tables do not show what is in swap.
  bool refuses_page_outs = false;  // As when the allowance is used up.
  Planner::Mood mood{.is_pressed = true, .may_join = true};

  Instant now() const { return now_; }
  size_t count_huge() const { return std::ranges::count_if(regions_, &RegionSample::is_huge); }

  void advise_a_victim() { follow(planner_.take_victim(0s, mood, now_).value()); }

  size_t region_ins_of(const RegionTrace& trace) {
    const size_t before = counts.region_ins;
    run(trace);
    return counts.region_ins - before;
  }

  void run(const RegionTrace& trace) {
    for (const size_t number : trace) {
      use(regions_[number]);
      now_ += 2ms;
      for (const Advice& advice : planner_.look(regions_.size() / 4, mood, now_)) {
        follow(advice);
      }
      while (std::ranges::count_if(regions_, is_resident) > static_cast<ptrdiff_t>(limit_)) {
        if (const std::optional<Advice> victim = planner_.take_victim(0s, mood, now_)) {
          follow(*victim);
        } else {
          page_out(regions_[hand_++ % regions_.size()]);
        }
      }
    }
  }

  std::vector<RegionId> list() override {
    std::vector<RegionId> all;
    for (size_t number = 0; number < regions_.size(); ++number) {
      all.push_back({1, number * kRegionBytes});
    }
    return all;
  }

  std::optional<RegionSample> sample(RegionId id) override {
    RegionSample region = regions_[id.start / kRegionBytes];
    if (is_shared) {
      region.swapped = {};
    }
    return region;
  }

 private:
  static bool is_resident(const RegionSample& region) { return region.present[0] != 0; }

  void use(RegionSample& region) {
    if (region.swapped[0] != 0) {
      ++counts.region_ins;
      region.present = std::exchange(region.swapped, {});
    } else if (!is_resident(region)) {
      region.present.fill(pages_of_chunk_);
      region.dirty = region.present;
    } else if (!region.is_huge && region.accessed[0] == 0) {
      counts.small_bits_set += count_pages(region.present);
    }
    region.accessed = region.present;
  }

  static void page_out(RegionSample& region) {
    if (is_resident(region)) {
      region = {.swapped = region.present};
    }
  }

  void follow(const Advice& advice) {
    const bool joins = advice.kind == Advice::Kind::kJoinAndPageOut;
    for (size_t i = 0; i < advice.regions; ++i) {
      RegionSample& region = regions_[advice.first.start / kRegionBytes + i];
      if (advice.kind == Advice::Kind::kSplit) {
        ++counts.splits;
        region.is_huge = false;
        continue;
      }
      region.accessed = {};
      if (joins) {
        region.is_huge = true;
        region.present.fill(0xffff);
        region.dirty.fill(0xffff);
      }
      if (advice.freed_bytes != 0 && !refuses_page_outs) {
        counts.huge_outs += region.is_huge ? 1 : 0;
        counts.small_dirty_outs += !region.is_huge && region.dirty[0] != 0 ? 1 : 0;
        page_out(region);
      }
    }
    planner_.note_end(advice, joins ? 1 : 0, now_);
  }

  const size_t limit_;
  const uint16_t pages_of_chunk_;
  std::vector<RegionSample> regions_;
  Planner planner_{*this};
  Instant now_{1h};
  size_t hand_ = 0;
};

// A fifth more than the limit.
constexpr size_t kModelRegions = 300;
constexpr size_t kModelLimit = 250;
constexpr size_t kModelExcess = kModelRegions - kModelLimit;

TEST(EvictionTest, ALoopMissesLittleMoreThanItsExcess) {
  ModelTables process(kModelRegions, kModelLimit);
  process.run(loops_over(0, kModelRegions, 3));
  EXPECT_LT(process.region_ins_of(loops_over(0, kModelRegions, 1)), 2 * kModelExcess);
  const RegionTrace more = loops_over(0, kModelRegions, 20);
  EXPECT_LT(process.region_ins_of(more),
            fewest_region_ins(more, kModelRegions, kModelLimit) * 3 / 2);
}

TEST(EvictionTest, ALoopOverSharedMemoryMissesAsLittle) {
  ModelTables process(kModelRegions, kModelLimit);
  process.is_shared = true;
  process.run(loops_over(0, kModelRegions, 3));
  EXPECT_LT(process.region_ins_of(loops_over(0, kModelRegions, 5)), 5 * kModelExcess * 3 / 2);
}

TEST(EvictionTest, ALoopThatHasShrunkToFitStopsPaging) {
  ModelTables process(kModelRegions, kModelLimit);
  process.run(loops_over(0, kModelRegions, 4));
  for (const size_t first : {size_t{0}, kModelRegions / 2}) {
    process.run(loops_over(first, kModelRegions / 2, 11));
    EXPECT_EQ(process.region_ins_of(loops_over(first, kModelRegions / 2, 1)), 0);
  }
}

TEST(EvictionTest, SkewedUseMissesFewTimesBeladysBound) {
  std::mt19937 random(1);
  std::geometric_distribution<size_t> rank(4.0 / kModelRegions);
  RegionTrace trace(20000);
  std::ranges::generate(trace, [&] { return rank(random) * 7 % kModelRegions; });
  ModelTables process(kModelRegions, kModelLimit);
  // Victims chosen at random would miss in a sixth of all uses.
  EXPECT_LT(process.region_ins_of(trace), 4 * fewest_region_ins(trace, kModelRegions, kModelLimit));
}

TEST(EvictionTest, DirtyRegionsLeaveAsHugePages) {
  ModelTables process(kModelRegions, kModelLimit);
  process.run(loops_over(0, kModelRegions, 4));
  EXPECT_GE(process.counts.huge_outs, kModelExcess);
  EXPECT_EQ(process.counts.small_dirty_outs, 0);
}

TEST(EvictionTest, RegionsWithHolesAreNeverJoined) {
  ModelTables process(kModelRegions, kModelLimit, 0x0fff);
  process.run(loops_over(0, kModelRegions, 20));
  EXPECT_GT(process.counts.small_dirty_outs, 0);
  EXPECT_EQ(process.counts.huge_outs + process.count_huge(), 0);
}

// The pages that a join would add count toward the container's total, also in swap (bug 1422).
TEST(EvictionTest, RegionsWithFewHolesLeaveWithoutGrowing) {
  ModelTables process(kModelRegions, kModelLimit, 0x7fff);
  process.run(loops_over(0, kModelRegions, 20));
  EXPECT_GT(process.counts.small_dirty_outs, 0);
  EXPECT_EQ(process.counts.huge_outs + process.count_huge(), 0);
}

TEST(EvictionTest, RegionsThatStayAreNeverJoined) {
  ModelTables process(kModelRegions, kModelRegions);
  process.run(loops_over(0, kModelRegions, 20));
  EXPECT_EQ(process.count_huge(), 0);
}

TEST(EvictionTest, RegionsLeaveAsTheyAreWhereJoinsAreNotAllowed) {
  ModelTables process(kModelRegions, kModelLimit);
  process.mood.may_join = false;
  process.counts = {};
  process.run(loops_over(0, kModelRegions, 4));
  EXPECT_GT(process.counts.small_dirty_outs, 0);
  EXPECT_EQ(process.counts.huge_outs + process.count_huge(), 0);
}

TEST(EvictionTest, AJoinedRegionThatHasNotLeftIsSplit) {
  ModelTables process(kModelRegions, kModelRegions);
  process.run(loops_over(0, 1, 2000));
  process.refuses_page_outs = true;
  process.advise_a_victim();
  ASSERT_EQ(process.count_huge(), 1);
  process.run(loops_over(0, 1, 5));
  EXPECT_EQ(process.count_huge(), 0);
}

// The kernel frees it only when it wants room.
TEST(EvictionTest, SoIsOneThatHasBeenWrittenOnceThePressureEnds) {
  ModelTables process(kModelRegions, kModelRegions);
  process.run(loops_over(0, 1, 2000));
  process.advise_a_victim();
  process.run(loops_over(0, 1, 100));
  EXPECT_EQ(process.counts.splits, 0);
  process.mood.is_pressed = false;
  process.run(loops_over(0, 1, 100));
  EXPECT_EQ(process.counts.splits, 1);
}

TEST(EvictionTest, TheBitsOfBusySmallPagesAreSeldomCleared) {
  ModelTables process(kModelRegions, kModelRegions);
  process.mood = {.may_join = false};
  process.run(loops_over(0, kModelRegions, 10));
  const size_t before = process.counts.small_bits_set;
  const Instant began = process.now();
  process.run(loops_over(0, kModelRegions, 100));
  const size_t each_page = (process.counts.small_bits_set - before) / kModelRegions / kRegionPages;
  EXPECT_GT(each_page, 0);
  EXPECT_LE(each_page, (process.now() - began) / 4s);
}

TEST(EvictionTest, AnIdleHugePageThatIsPartlyFreedIsClearedAtOnce) {
  const Instant now{1h};
  RegionHistory history(now);
  RegionSample sample{.is_huge = true};
  sample.present.fill(0xffff);
  history.observe(sample, now);
  EXPECT_FALSE(history.is_due_for_clearing(now + 1h, 1));
  sample.is_huge = false;
  sample.present[0] = 0;
  history.observe(sample, now);
  EXPECT_TRUE(history.is_due_for_clearing(now, 1));
  history.note_cleared(now);
  history.observe(sample, now);
  EXPECT_FALSE(history.is_due_for_clearing(now + 1h, 1));
}

TEST(HeadroomTest, FollowsDemandOnlyOnceTheContainerSpills) {
  constexpr uint64_t kLimit = 100 * kGiB;
  Headroom headroom;
  headroom.follow(0, 1);
  headroom.follow(kLimit, 0.1);
  EXPECT_LT(headroom.wanted(kLimit, /*is_spilling=*/false), kLimit / 50);
  EXPECT_EQ(headroom.wanted(kLimit, /*is_spilling=*/true), kLimit / 16);
  headroom.follow(kLimit, 10);
  EXPECT_EQ(headroom.wanted(kLimit, /*is_spilling=*/true), kLimit / 100);
}

TEST(FaultPatternTest, TurnsSparseAndBackOnlyAfterSeveralVotes) {
  FaultPattern pattern;
  FaultPattern::Counts counts;
  for (const uint64_t pages_per_fault : {1, 20}) {
    const bool was_sparse = pattern.is_sparse();
    for (int vote = 0; vote < 3; ++vote) {
      EXPECT_EQ(pattern.is_sparse(), was_sparse);
      counts.major_faults += 1000;
      counts.pages_in += 1000 * pages_per_fault;
      pattern.follow(counts);
    }
    EXPECT_EQ(pattern.is_sparse(), pages_per_fault == 1);
  }
}

}  // namespace
}  // namespace spillway::policy
