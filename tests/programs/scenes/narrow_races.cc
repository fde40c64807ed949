// Changes of layout that come just as pages leave.

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kHugeBytes = 2 << 20;

char* lonely_place(size_t index) {
  return reinterpret_cast<char*>(0x2400'0000'0000 + (index << 30));
}

Pages map_at(void* place, size_t count) {
  return {SYS(mmap(place, count * kPage, kReadWrite, kPrivate | MAP_FIXED_NOREPLACE, -1, 0)),
          count};
}

std::jthread keep_evicting() {
  return std::jthread([ballast = spilled()](const std::stop_token& token) {
    for (size_t page = 0; !token.stop_requested(); page = (page + 1) % ballast.count()) {
      ballast.check(page);
    }
  });
}

// If the host has no huge page to give, a touch fails, but it never waits.
HAZARD(huge_pages_are_mapped_into_a_hole_of_new_memory) {
  const std::jthread pressure = keep_evicting();
  const Pipe pipe;
  alarm(30);
  for (size_t round = 0; round < 30; ++round) {
    char* const hole = lonely_place(round) + 2 * kHugeBytes;
    map_at(lonely_place(round), 2 * kHugeBytes / kPage);
    map_at(hole + kHugeBytes, 2 * kHugeBytes / kPage);
    for (size_t turn = 0; turn < 10; ++turn) {
      usleep(3000);
      constexpr int kFlags = kPrivate | MAP_FIXED | MAP_HUGETLB | MAP_NORESERVE;
      if (mmap(hole, kHugeBytes, kReadWrite, kFlags, -1, 0) == MAP_FAILED) {
        return;  // The kernel has none.
      }
      usleep(4000);
      EXPECT(write(pipe.writing_end(), hole, 1) == 1 || errno == EFAULT, "it cannot be touched");
      SYS(munmap(hole, kHugeBytes));
    }
  }
}

// The one cold page in the range has only just left. The call splits its mapping, but another
// thread mends that, so it looks as if the lower part had grown.
HAZARD(unmapping_fails_on_a_seal_just_as_a_page_leaves) {
  constexpr long kSeal = 462;
  constexpr size_t kBlocks = 8;
  std::vector<Pages> blocks;
  for (size_t i = 0; i < kBlocks; ++i) {
    blocks.emplace_back(map_at(lonely_place(i), kPagesPerMiB + 1).at(0), kPagesPerMiB).write_all();
    SYS(syscall(kSeal, blocks.back().at(kPagesPerMiB), kPage, 0));
  }
  const std::jthread pressure = keep_evicting();
  const std::jthread merger([&](const std::stop_token& token) {
    for (; !token.stop_requested(); usleep(100)) {
      for (const Pages& block : blocks) {
        SYS(madvise(block.at(0), block.bytes(), MADV_DONTDUMP));
        SYS(madvise(block.at(0), block.bytes(), MADV_DODUMP));
      }
    }
  });
  for (const time_t until = time(nullptr) + 5; time(nullptr) < until;) {
    for (Pages& block : blocks) {
      if (const size_t last = block.count() - 1; block.is_out(last)) {
        EXPECT(munmap(block.at(last), 2 * kPage) < 0, "the call was meant to fail");
        block.check_all();
      }
    }
  }
}

// One thread moves cold pages away, and then gets no processor. Another lets the kernel move its
// own to the place that they have left, and moves them on.
HAZARD(move_that_keeps_its_source_lands_where_cold_pages_have_just_left) {
  constexpr size_t kPages = kPagesPerMiB;
  constexpr size_t kBytes = kPages * kPage;
  constexpr int kMoveTo = MREMAP_MAYMOVE | MREMAP_FIXED;
  Pages slow = map_at(lonely_place(0), kPages);
  Pages quick = map_at(lonely_place(1), kPages);
  map_at(lonely_place(2), kPages);
  slow = wholly_cold(slow.at(0), kPages);
  quick = wholly_cold(quick.at(0), kPages);
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  SYS(sched_setaffinity(0, sizeof one, &one));
  std::atomic<bool> done = false;
  const std::jthread rival([&] {
    while (!done) {
    }
  });
  std::jthread mover([&] {
    const sched_param none{};
    usleep(300'000);
    SYS(sched_setscheduler(0, SCHED_IDLE, &none));
    // So that the rival's turn comes next, and lasts.
    for (const clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 1000;) {
    }
    SYS(mremap(lonely_place(0), kBytes, kBytes, kMoveTo, lonely_place(2)));
  });
  while (msync(lonely_place(0), kPage, MS_ASYNC) == 0) {
    usleep(1000);
  }
  const long passing = SYS(syscall(SYS_mremap, quick.at(0), kBytes, kBytes,
                                   MREMAP_MAYMOVE | MREMAP_DONTUNMAP, lonely_place(0)));
  SYS(syscall(SYS_mremap, passing, kBytes, kBytes, kMoveTo, lonely_place(3)));
  done = true;
  mover.join();
  slow.now_at(lonely_place(2), kPages);
  quick.now_at(lonely_place(3), kPages);
  slow.check_all();
  quick.check_all();
}

}  // namespace
}  // namespace programs
