#include "pager/process/memory/memory_view.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "base/size.h"

namespace spillway {
namespace {

// A page in staging that a scan misses is thrown away, and reads as zeros. Compacting memory is for
// the whole machine, but the kernel unmaps pages in just the same way while it splits a huge one.
TEST(MemoryView, SeesPagesWhileTheyMigrate) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which Debian 12's C library predates.
  constexpr int kSplits = 500;
  if (const Status supported = MemoryView::check_support(); !supported) {
    GTEST_SKIP() << supported.error().message;
  }
  const auto view = MemoryView::open(::getpid());
  ASSERT_TRUE(view);
  void* const room = ::mmap(nullptr, 2 * kHugePageSize, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(room, MAP_FAILED);
  const uintptr_t start = round_up(reinterpret_cast<uintptr_t>(room), kHugePageSize);
  const Range range{start, start + kHugePageSize};
  void* const huge = reinterpret_cast<void*>(start);
  std::memset(huge, 1, kHugePageSize);

  std::atomic<bool> done = false;
  int splits = 0;
  std::thread splitter([&] {
    for (int tries = 0; tries < kSplits; ++tries) {
      // Advice for a part of a huge page splits it.
      if (::madvise(huge, kHugePageSize, kCollapse) == 0 &&
          ::madvise(huge, kPageSize, MADV_COLD) == 0) {
        ++splits;
      }
    }
    done = true;
  });
  int short_scans = 0;
  while (!done) {
    uint64_t pages = 0;
    view->scan(range, [&](Range run, Residence) { pages += run.pages(); });
    short_scans += pages == range.pages() ? 0 : 1;
  }
  splitter.join();
  ::munmap(room, 2 * kHugePageSize);

  EXPECT_EQ(short_scans, 0);
  if (splits == 0) {
    GTEST_SKIP() << "this kernel gave no huge page";
  }
}

// A piece that the list misses is neither registered nor write-protected.
TEST(MemoryView, ListsAllOfASharedMappingWhileItIsSplitAndMerged) {
  constexpr int kLists = 20'000;
  constexpr uint64_t kBytes = 4 * kPageSize;
  if (const Status supported = MemoryView::check_support(); !supported) {
    GTEST_SKIP() << supported.error().message;
  }
  const auto view = MemoryView::open(::getpid());
  ASSERT_TRUE(view);
  auto* const shared = static_cast<char*>(
      ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  ASSERT_NE(shared, MAP_FAILED);
  const uintptr_t last = reinterpret_cast<uintptr_t>(shared) + kBytes - 1;
  int short_lists = 0;
  {
    const std::jthread splitter([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ::mprotect(shared + kPageSize, kPageSize, PROT_NONE);
        ::mprotect(shared + kPageSize, kPageSize, PROT_READ | PROT_WRITE);
      }
    });
    for (int lists = 0; lists < kLists; ++lists) {
      const auto has_last = [&](const Mapping& piece) { return piece.range.contains(last); };
      short_lists += std::ranges::none_of(view->anonymous_shared_mappings(), has_last) ? 1 : 0;
    }
  }
  ::munmap(shared, kBytes);
  EXPECT_EQ(short_lists, 0);
}

}  // namespace
}  // namespace spillway
