// A first touch gets a huge page where the kernel would have given one, and nowhere else.

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <fstream>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kHugePagePages = 2 * kPagesPerMiB;
constexpr size_t kHugePageBytes = kHugePagePages * kPage;

// With nothing on either side that it could merge with.
Pages map_aligned(size_t huge_pages, int advice) {
  const Pages fenced = Pages::map((huge_pages + 2) * kHugePagePages);
  SYS(mprotect(fenced.at(0), fenced.bytes(), PROT_NONE));
  const size_t skipped = reinterpret_cast<uintptr_t>(fenced.at(0)) % kHugePageBytes / kPage;
  Pages pages(fenced.at(kHugePagePages - skipped), huge_pages * kHugePagePages);
  SYS(mprotect(pages.at(0), pages.bytes(), kReadWrite));
  SYS(madvise(pages.at(0), pages.bytes(), advice));
  return pages;
}

size_t huge_pages_in(const Pages& pages) {
  const std::string heading = fmt::format("{:x}-", reinterpret_cast<uintptr_t>(pages.at(0)));
  const std::string key = "AnonHugePages:";
  std::ifstream smaps("/proc/self/smaps");
  std::string line;
  while (std::getline(smaps, line) && !line.starts_with(heading)) {
  }
  while (std::getline(smaps, line) && !line.starts_with(key)) {
  }
  return std::stoul(line.substr(key.size())) * 1024 / kHugePageBytes;
}

// Afterwards the pager has registered all earlier mappings, and there is room under the limit.
void pass_the_limit() {
  const Pages ballast = spilled();
  ballast.check_all();
  SYS(munmap(ballast.at(0), ballast.bytes()));
}

HAZARD(first_touches_get_huge_pages_only_if_wanted) {
  Pages control = map_aligned(1, MADV_HUGEPAGE);
  control.write_all();
  const bool kernel_gives_them = huge_pages_in(control) > 0;
  const size_t count = limit_pages() / 2 / kHugePagePages;
  Pages wanted = map_aligned(count, MADV_HUGEPAGE);
  Pages unwanted = map_aligned(count / 2, MADV_NOHUGEPAGE);
  const Pages only_read = map_aligned(count / 2, MADV_HUGEPAGE);
  pass_the_limit();
  for (size_t i = 0; i < only_read.count(); i += kHugePagePages) {
    only_read.check(i);
  }
  EXPECT(huge_pages_in(only_read) == 0, "reading has taken huge pages");
  for (Pages* pages : {&wanted, &unwanted}) {
    for (size_t i = kHugePagePages / 2; i < pages->count(); i += kHugePagePages) {
      pages->write(i);
    }
  }
  EXPECT(huge_pages_in(unwanted) == 0, "a mapping has huge pages against its advice");
  if (kernel_gives_them) {
    EXPECT(huge_pages_in(wanted) > 0, "none of {} first touches got a huge page", count);
  } else {
    fmt::print(stderr, "NOT TESTED: this kernel gave no huge page\n");
  }
  wanted.check_all();
  pass_the_limit();
  wanted.check_all();
  unwanted.check_all();
}

// A huge page of zeros is on its way to the very place.
HAZARD(cold_pages_overtake_a_huge_first_touch) {
  constexpr auto kDelayStep = std::chrono::microseconds(40);
  const size_t count = oversize_pages() / kHugePagePages;
  const Pages places = map_aligned(count, MADV_HUGEPAGE);
  Pages cold = map_aligned(count, MADV_HUGEPAGE);
  spill(cold);
  pass_the_limit();
  for (size_t round = 0; round < count; ++round) {
    char* const place = places.at(round * kHugePagePages);
    std::atomic<bool> touching = false;
    in_threads(2, [&](size_t thread) {
      if (thread == 0) {
        touching = true;
        madvise(place, kPage, MADV_POPULATE_WRITE);  // A write that changes nothing.
        return;
      }
      while (!touching) {
      }
      const auto due = std::chrono::steady_clock::now() + round % 12 * kDelayStep;
      while (std::chrono::steady_clock::now() < due) {
      }
      SYS(mremap(cold.at(round * kHugePagePages), kHugePageBytes, kHugePageBytes,
                 MREMAP_MAYMOVE | MREMAP_FIXED, place));
    });
  }
  cold.now_at(places.at(0), cold.count());
  cold.check_all();
}

HAZARD(huge_pages_are_refilled_beside_forks) {
  constexpr size_t kRefillers = 4;
  constexpr int kRounds = 8;
  const size_t count = limit_pages() / 2 / kRefillers / kHugePagePages;
  std::vector<Pages> arenas;
  while (arenas.size() < kRefillers) {
    arenas.push_back(map_aligned(count, MADV_HUGEPAGE));
  }
  const Pages ballast = spilled();
  in_threads(kRefillers, [&](size_t thread) {
    Pages& arena = arenas[thread];
    for (int round = 0; round < kRounds; ++round) {
      for (size_t i = round; i < arena.count(); i += 3) {
        arena.write(i);
      }
      if (thread == 0) {
        join_child(in_child([&] { arena.check_all(); }));
      }
      arena.check_all();
      SYS(madvise(arena.at(0), arena.bytes(), MADV_DONTNEED));
      arena.now_zeros();
    }
  });
  ballast.check_all();
}

}  // namespace
}  // namespace programs
