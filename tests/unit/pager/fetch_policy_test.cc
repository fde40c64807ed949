// Plays patterns of access against the read-ahead policy, and counts its faults and its waste.

#include "pager/policy/fetch_policy.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace spillway::pager {
namespace {

// Memory that is all paged out at first, and whose fetches arrive at once.
class PagedMemory final : public PageView {
 public:
  static constexpr uintptr_t kStart = 1000 * kRegionBytes;

  PageSet missing(uintptr_t base) override { return ~resident_[base]; }
  void update_heat(uintptr_t base, const std::function<void(Heat&)>& update) override {
    update(heat_.try_emplace(base, base, now).first->second);
  }

  void touch_byte(uint64_t offset, size_t thread = 0) {
    const uintptr_t address = kStart + offset;
    ++touches;
    if (!resident_[region_of(address)].has(index_in_region(address))) {
      ++faults;
      now += 100us;
      const Fetch fetch =
          policies.at(thread).choose({address, true, false, now},
                                     {0, round_trip, 512, 100'000, faults_per_evicted_page}, *this);
      EXPECT_TRUE(fetch.parts.at(0).pages.has(index_in_region(address)));
      EXPECT_LE(fetch.parts.at(0).pages.size(), 64);
      for (const auto& [base, pages] : fetch.parts) {
        fetched += (pages - resident_[base]).size();
        resident_[base] |= pages;
      }
    }
  }
  void touch(uint64_t first, uint64_t pages = 1) {
    for (uint64_t page = first; page < first + pages; ++page) {
      touch_byte(page * kPageSize);
    }
  }
  void touch_records(size_t count, uint64_t pages) {
    while (count-- > 0) {
      touch(random_() % 100'000'000, pages);
    }
  }
  void make_resident(uint64_t region) { resident_[kStart + region * kRegionBytes] = ~PageSet(); }
  void count_afresh() { touches = faults = fetched = 0; }

  FetchPolicy::Shared shared;
  std::vector<FetchPolicy> policies{4, FetchPolicy(shared)};
  Instant now = Instant() + 1h;
  Duration round_trip = 50us;
  float faults_per_evicted_page = 0;
  size_t touches = 0;
  size_t faults = 0;
  size_t fetched = 0;

 private:
  std::map<uintptr_t, PageSet> resident_;
  std::map<uintptr_t, Heat> heat_;
  std::mt19937 random_{1};
};

TEST(FetchPolicy, FollowsTheLengthOfRecordsUpAndDown) {
  PagedMemory memory;
  for (const uint64_t pages : {1, 64, 2, 16, 17, 1}) {
    memory.touch_records(3000, pages);
    memory.count_afresh();
    memory.touch_records(1000, pages);
    EXPECT_LE(memory.faults, 1350) << "records of " << pages;
    EXPECT_LE(memory.fetched, memory.touches * 11 / 10) << "records of " << pages;
  }
}

TEST(FetchPolicy, KeepsAheadOfAScanInEitherDirectionAmongRandomFaults) {
  constexpr int kPages = 100'000;
  for (const int step : {1, -1}) {
    PagedMemory memory;
    size_t strays = 0;
    for (int i = 0; i < kPages; ++i) {
      memory.touch(kPages + step * i);
      if (i > 2000 && i % 4 == 0) {
        memory.touch_records(1, 1);
        ++strays;
      }
    }
    EXPECT_LT(memory.faults - strays, kPages / 400);
  }
}

TEST(FetchPolicy, ReachesOverResidentMemoryForALongScan) {
  PagedMemory memory;
  for (uint64_t region = 0; region < 600; ++region) {
    if (region % 6 != 0) {
      memory.make_resident(region);
    }
  }
  memory.touch(0, 600 * kRegionPages);
  EXPECT_LT(memory.faults, 120);
}

TEST(FetchPolicy, LeavesOutTheColumnsThatAScanPassesOver) {
  constexpr uint64_t kBlock = 64;
  PagedMemory memory;
  for (uint64_t block = 0; block < 9000; block += 3) {
    memory.touch(block * kBlock, kBlock);
  }
  EXPECT_LT(memory.fetched, memory.touches * 12 / 10);
  EXPECT_LT(memory.faults, 3000 * 14 / 10);
}

TEST(FetchPolicy, FollowsAScanThatThreadsShare) {
  PagedMemory memory;
  std::mt19937 random(1);
  for (uint64_t page = 0; page < 200'000; ++page) {
    memory.touch_byte(page * kPageSize, random() % 4);
  }
  EXPECT_LT(memory.faults, 500);
}

TEST(FetchPolicy, FetchesARegionWholeIfItIsUsedAllOverInNoOrder) {
  PagedMemory memory;
  std::mt19937 random(1);
  for (uint64_t region = 0; region < 400; ++region) {
    if (region == 200) {
      memory.count_afresh();
    }
    for (int touch = 0; touch < 4000; ++touch) {
      memory.touch(region * 100 * kRegionPages + random() % kRegionPages);
    }
  }
  EXPECT_LT(memory.faults, 200 * 6);
}

TEST(FetchPolicy, FetchesMoreWhenARoundTripIsSlow) {
  const auto faults_at = [](Duration round_trip) {
    PagedMemory memory;
    memory.round_trip = round_trip;
    for (int i = 0; i < 500; ++i) {
      memory.touch_records(7, 1);
      memory.touch_records(1, 16);
    }
    return memory.faults - 500 * 8;
  };
  EXPECT_LT(faults_at(3ms), faults_at(50us) / 2);
}

TEST(FetchPolicy, WastesLessWhenMakingRoomCausesFaults) {
  const auto wasted_at = [](float faults_per_evicted_page) {
    PagedMemory memory;
    memory.faults_per_evicted_page = faults_per_evicted_page;
    std::mt19937 random(2);
    for (int i = 0; i < 8000; ++i) {
      memory.touch_records(1, random() % 5 == 0 ? 2 : 1);
    }
    return memory.fetched - memory.touches;
  };
  EXPECT_LT(wasted_at(0.5), wasted_at(0) / 4);
}

TEST(FetchPolicy, FollowsAColumnThoughRowsAreNotWholePages) {
  constexpr uint64_t kRow = 128'000;
  PagedMemory memory;
  for (uint64_t row = 0; row < 5000; ++row) {
    memory.touch_byte(row * kRow + 40'000);
  }
  EXPECT_LT(memory.faults, 100);
  EXPECT_LT(memory.fetched, 5500);
  const PageSet column = memory.policies[0].being_walked(PagedMemory::kStart, memory.now);
  EXPECT_TRUE(column.has(index_in_region(3 * kRow + 40'000)));
  EXPECT_NEAR(column.size(), kRegionBytes / kRow, 1);
  EXPECT_TRUE(memory.policies[0].being_walked(PagedMemory::kStart, memory.now + 1s).empty());
}

}  // namespace
}  // namespace spillway::pager
