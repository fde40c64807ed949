#include <gtest/gtest.h>

#include <list>
#include <numeric>
#include <random>

#include "policy/readahead/predictor.h"

namespace spillway::policy {
namespace {

constexpr size_t kPagesPerMiB = kMiB / kPageSize;

// One process under a kernel that evicts the least recently used page, and reads nothing ahead. It
// has written all its pages in order, so the first are in swap. Advice takes effect at once.
class ModelProcess : public Memory {
 public:
  ModelProcess(size_t pages, size_t limit) : limit_(limit), pages_(pages) {
    for (size_t page = 0; page < pages; ++page) {
      bring_in(page, State::kMapped);
    }
    page_ins_ = 0;
    predictor_.set_pressure({.swapped_bytes = (pages - limit) * kPageSize});
  }

  size_t page_ins() const { return page_ins_; }
  size_t major_faults() const { return major_faults_; }

  void use(size_t page) {
    Fault fault{.process = 1, .address = kStart + page * kPageSize};
    const State state = std::exchange(pages_[page].state, State::kMapped);
    if (state == State::kSwapped) {
      bring_in(page, State::kMapped);
      ++major_faults_;
      fault.is_major = true;
    }
    by_age_.splice(by_age_.end(), by_age_, pages_[page].place);
    if (fault.is_major || (state == State::kCached && ++minor_faults_ % kMinorFaultPeriod == 0)) {
      predictor_.note(fault);
    }
  }

  void scan(size_t first, size_t count) {
    for (size_t page = first; page < first + count; ++page) {
      use(page);
    }
  }

  RegionPages swapped_pages(const Fault& /*near*/, uintptr_t region_start) override {
    RegionPages swapped{};
    for (const size_t page : pages_of({region_start, region_start + kRegionBytes})) {
      if (pages_[page].state != State::kMapped) {
        swapped[page / kChunkPages % kRegionChunks] |= 1U << page % kChunkPages;
      }
    }
    return swapped;
  }

  void fetch(pid_t /*process*/, Range range, uintptr_t /*fault*/) override {
    for (const size_t page : pages_of(range)) {
      if (pages_[page].state == State::kSwapped) {
        bring_in(page, State::kCached);
      }
    }
  }

  void give_up(const FetchedPages& fetched) override {
    for (const size_t page : pages_of(Range::of_pages(fetched.region_start, kRegionPages))) {
      const bool is_named =
          (fetched.unseen[page / kChunkPages % kRegionChunks] >> page % kChunkPages & 1) != 0;
      if (is_named && pages_[page].state == State::kCached) {
        pages_[page].state = State::kMapped;
      }
    }
  }

  size_t unused_pages() const { return std::ranges::count(pages_, State::kCached, &Page::state); }
  void note_swapped(uint64_t bytes) { predictor_.set_pressure({.swapped_bytes = bytes}); }

 private:
  static constexpr uintptr_t kStart = uintptr_t{1} << 46;

  enum class State : uint8_t { kSwapped, kCached, kMapped };
  struct Page {
    State state = State::kSwapped;
    std::list<size_t>::iterator place;
  };

  std::vector<size_t> pages_of(Range range) const {
    const Range mapped = range & Range::of_pages(kStart, pages_.size());
    std::vector<size_t> pages(mapped.pages());
    std::iota(pages.begin(), pages.end(), (mapped.start - kStart) / kPageSize);
    return pages;
  }

  void bring_in(size_t page, State state) {
    ++page_ins_;
    pages_[page] = {state, by_age_.insert(by_age_.end(), page)};
    if (by_age_.size() > limit_) {
      swap_out(by_age_.front());
    }
  }

  void swap_out(size_t page) {
    pages_[page].state = State::kSwapped;
    by_age_.erase(pages_[page].place);
  }

  size_t limit_;
  std::vector<Page> pages_;
  std::list<size_t> by_age_;
  size_t page_ins_ = 0;
  size_t major_faults_ = 0;
  size_t minor_faults_ = 0;
  Predictor predictor_{*this};
};

// Of 2 GiB, the first is in swap.
class ReadAheadTest : public testing::Test {
 protected:
  static constexpr size_t kUsed = 512 * kPagesPerMiB;

  void expect_few_faults_and_little_waste(size_t pages_per_fault) const {
    EXPECT_LT(process_.major_faults(), kUsed / pages_per_fault);
    EXPECT_LT(process_.page_ins(), kUsed + kUsed / 4);
  }

  ModelProcess process_{4 * kUsed, 2 * kUsed};
  std::mt19937_64 random_{7};
};

TEST_F(ReadAheadTest, AScanHardlyWaits) {
  process_.scan(0, kUsed);
  expect_few_faults_and_little_waste(1000);
}

TEST_F(ReadAheadTest, NorDoesOneThatGoesBackwards) {
  for (size_t page = kUsed + kUsed / 2; page > kUsed / 2; --page) {
    process_.use(page);
  }
  expect_few_faults_and_little_waste(1000);
}

TEST_F(ReadAheadTest, NorDoManyScansAtOnce) {
  std::array<size_t, 16> passed{};
  for (size_t use = 0; use < kUsed; ++use) {
    const size_t scan = random_() % passed.size();
    process_.use(scan * 2 * kUsed / passed.size() + passed[scan]++);
  }
  expect_few_faults_and_little_waste(100);
}

TEST_F(ReadAheadTest, NorDoesOneThatUsesOnlyTwoPagesInFive) {
  for (size_t page = 0; page < kUsed; page += 2 + random_() % 2) {
    process_.use(page);
  }
  expect_few_faults_and_little_waste(100);
}

TEST_F(ReadAheadTest, UnusedPagesAreGivenUpAlsoIfTheProgramOnlyGrows) {
  for (size_t page = 0; page < kUsed; page += 2) {
    process_.use(page);
  }
  EXPECT_GT(process_.unused_pages(), 0);
  EXPECT_LT(process_.unused_pages(), kUsed / 4);
  process_.note_swapped(3 * kUsed * kPageSize);
  EXPECT_EQ(process_.unused_pages(), 0);
}

TEST_F(ReadAheadTest, RegionsThatAreUsedWholeInAnyOrderComeWhole) {
  std::vector<size_t> pages(kRegionBytes / kPageSize);
  std::vector<size_t> regions(2 * kUsed / pages.size());
  std::iota(pages.begin(), pages.end(), 0);
  std::iota(regions.begin(), regions.end(), 0);
  std::ranges::shuffle(regions, random_);
  regions.resize(regions.size() / 2);
  for (const size_t region : regions) {
    std::ranges::shuffle(pages, random_);
    for (const size_t page : pages) {
      process_.use(region * pages.size() + page);
    }
  }
  expect_few_faults_and_little_waste(20);
}

TEST_F(ReadAheadTest, RandomUseIsLeftNearlyAlone) {
  while (process_.major_faults() < 4 * kUsed) {
    process_.use(random_() % (4 * kUsed));
  }
  EXPECT_LT(process_.page_ins(), process_.major_faults() * 11 / 10);
}

TEST_F(ReadAheadTest, AScanIsSoonNoticedAfterRandomUse) {
  while (process_.major_faults() < kUsed / 4) {
    process_.use(kUsed + random_() % (3 * kUsed));
  }
  process_.scan(0, kUsed);
  EXPECT_LT(process_.major_faults() - kUsed / 4, kUsed / 10);
}

}  // namespace
}  // namespace spillway::policy
