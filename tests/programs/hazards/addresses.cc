// Calls that change what an address means, made while its page is out or on its way out.

#include <signal.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// After a call that drops the contents: nothing old may come back, and paging must still work.
void expect_fresh(Pages& pages) {
  pages.now_zeros();
  pages.check_all();
  spill(pages);
  pages.check_all();
}

void* reserve(size_t bytes) {
  return SYS(mmap(nullptr, bytes, PROT_NONE, kPrivate, -1, 0));
}

HAZARD(map_over_cold_pages) {
  Pages pages = spilled();
  SYS(mmap(pages.at(0), pages.bytes(), kReadWrite, kPrivate | MAP_FIXED, -1, 0));
  expect_fresh(pages);
}

HAZARD(unmap_and_map_again) {
  Pages pages = spilled();
  SYS(munmap(pages.at(0), pages.bytes()));
  SYS(mmap(pages.at(0), pages.bytes(), kReadWrite, kPrivate | MAP_FIXED_NOREPLACE, -1, 0));
  expect_fresh(pages);
}

HAZARD(madvise_dontneed) {
  Pages pages = spilled();
  for (size_t i = 0; i < pages.count(); i += 7) {
    SYS(madvise(pages.at(i), kPage, MADV_DONTNEED));
    pages.now_holds(i, kZeros);
  }
  pages.check_all();
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTNEED));
  expect_fresh(pages);
}

// A freed page may keep its contents or not, but a write to it cancels the freeing.
HAZARD(madvise_free) {
  Pages pages = spilled();
  SYS(madvise(pages.at(0), pages.bytes(), MADV_FREE));
  for (size_t i = 0; i < pages.count(); ++i) {
    const auto wrong = mismatch(pages.at(i), pages.tag(i), /*or_zeros=*/true);
    EXPECT(!wrong, "{}", *wrong);
    pages.write(i);
  }
  expect_overflow_out(pages.pages_out());
  pages.check_all();
}

// The way of realloc().
HAZARD(mremap_grow_and_shrink) {
  Pages pages = spilled();
  const size_t size = pages.count();
  for (const size_t count : {size * 4 / 3, size / 2, size}) {
    pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), count * kPage, MREMAP_MAYMOVE)), count);
    pages.check_all();
  }
  spill(pages);
  pages.check_all();
}

HAZARD(mremap_onto_cold_pages) {
  Pages pages = spilled();
  const Pages victim = spilled();
  const int flags = MREMAP_MAYMOVE | MREMAP_FIXED;
  pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), flags, victim.at(0))),
               pages.count());
  pages.check_all();
}

HAZARD(mremap_dontunmap) {
  Pages left_behind = spilled();
  Pages moved = left_behind;
  const int flags = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  moved.now_at(
      SYS(mremap(moved.at(0), moved.bytes(), moved.bytes(), flags, reserve(moved.bytes()))),
      moved.count());
  expect_fresh(left_behind);
  moved.check_all();
}

HAZARD(shmat_over_cold_pages) {
  Pages pages = spilled();
  const int segment = SYS(shmget(IPC_PRIVATE, pages.bytes() - kPage, S_IRWXU | SHM_NORESERVE));
  SYS(shmat(segment, pages.at(1), SHM_REMAP));
  SYS(shmctl(segment, IPC_RMID, nullptr));
  SYS(shmdt(pages.at(1)));
  SYS(mremap(pages.at(0), kPage, pages.bytes(), 0));
  pages = Pages(pages.at(1), pages.count() - 1);
  pages.check_all();
}

// Kernels before 6.13 have no guards.
HAZARD(guard_over_cold_pages) {
  Pages pages = spilled();
  if (madvise(pages.at(0), pages.bytes(), kInstallGuard) == 0) {
    SYS(madvise(pages.at(0), pages.bytes(), kRemoveGuard));
    expect_fresh(pages);
  } else {
    EXPECT(madvise(nullptr, 0, kInstallGuard) < 0, "the guard was refused");
    pages.check_all();
  }
}

long i386_madvise(const Pages& pages, int advice) {
  long result = 219;
  asm volatile("int $0x80"
               : "+a"(result)
               : "b"(pages.at(0)), "c"(pages.bytes()), "d"(advice)
               : "r8", "r9", "r10", "r11", "memory");
  return result;
}

HAZARD(guard_through_the_32_bit_interface) {
  Pages pages = Pages::map(oversize_pages(), kPrivate | MAP_32BIT);
  spill(pages);
  signal(SIGSEGV, [](int) { _exit(0); });  // The kernel has no such interface.
  if (i386_madvise(pages, kInstallGuard) == 0) {
    SYS(madvise(pages.at(0), pages.bytes(), kRemoveGuard));
    pages.now_zeros();
  }
  pages.check_all();
}

void check_a_sample(const Pages& pages, size_t round) {
  constexpr size_t kStride = 509;
  for (size_t i = round % kStride; i < pages.count(); i += kStride) {
    pages.check(i);
  }
}

HAZARD(fork_while_another_thread_remaps) {
  constexpr size_t kChildren = 150;
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED;
  Pages pages = spilled();
  auto* const first = reinterpret_cast<char*>(0x2000'0000'0000);
  char* const second = first + pages.bytes();
  SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), kMove, first));
  const std::jthread mover([&](const std::stop_token& token) {
    for (char *here = first, *there = second; !token.stop_requested(); std::swap(here, there)) {
      SYS(mremap(here, pages.bytes(), pages.bytes(), kMove, there));
      std::this_thread::sleep_for(std::chrono::microseconds(300));
    }
  });
  for (size_t round = 0; round < kChildren; ++round) {
    join_child(in_child([&] {
      const bool at_first = msync(first, kPage, MS_ASYNC) == 0;
      pages.now_at(at_first ? first : second, pages.count());
      check_a_sample(pages, round);
    }));
  }
}

HAZARD(fork_straight_after_mremap_dontunmap) {
  constexpr size_t kChildren = 60;
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  const Pipe done;
  const std::jthread bystander([&] { done.await(); });
  Pages pages = spilled();
  Pages emptied = Pages::map(pages.count());
  for (size_t round = 0; round < kChildren; ++round) {
    char* const from = pages.at(0);
    pages.now_at(SYS(mremap(from, pages.bytes(), pages.bytes(), kMove, emptied.at(0))),
                 pages.count());
    emptied.now_at(from, pages.count());
    const auto check_both = [&] {
      check_a_sample(pages, round);
      check_a_sample(emptied, round);
    };
    join_child(in_child(check_both));
    check_both();
  }
  done.post();
}

// Raw forks, because the C library lets only one thread fork at a time. The mappings never rest,
// and every child must find them whole wherever they are.
HAZARD(forks_race_each_other_and_remaps) {
  constexpr size_t kForkers = 3;
  constexpr size_t kChildrenEach = 40;
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED;
  Pages pages = spilled();
  const Pages steady = spilled();
  auto* const first = reinterpret_cast<char*>(0x2000'0000'0000);
  char* const second = first + pages.bytes();
  SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), kMove, first));
  const std::jthread mover([&](const std::stop_token& token) {
    for (char *here = first, *there = second; !token.stop_requested(); std::swap(here, there)) {
      SYS(mremap(here, pages.bytes(), pages.bytes(), kMove, there));
    }
  });
  in_threads(kForkers, [&](size_t) {
    for (size_t round = 0; round < kChildrenEach; ++round) {
      const pid_t child = SYS(_Fork());
      if (child == 0) {
        check_a_sample(steady, round);
        pages.now_at(msync(first, kPage, MS_ASYNC) == 0 ? first : second, pages.count());
        check_a_sample(pages, round);
        _exit(0);
      }
      join_child(child);
    }
  });
}

HAZARD(mremap_dontunmap_there_and_back) {
  constexpr size_t kRounds = 300;
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  const Pipe done;
  const std::jthread bystander([&] { done.await(); });
  const Pages other = Pages::map(oversize_pages());
  const Pages pages = spilled();
  for (size_t round = 0; round < kRounds; ++round) {
    SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), kMove, other.at(0)));
    SYS(mremap(other.at(0), pages.bytes(), pages.bytes(), kMove, pages.at(0)));
  }
  pages.check_all();
  check_a_sample(other, 0);
  done.post();
}

// The layout is the same before and after such a move, so it cannot tell which a child has.
HAZARD(fork_during_mremap_dontunmap) {
  constexpr size_t kChildren = 100;
  constexpr int kMove = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  Pages other = Pages::map(oversize_pages());
  Pages pages = spilled();
  char* const first = pages.at(0);
  char* const second = other.at(0);
  const std::jthread mover([&, bytes = pages.bytes()](const std::stop_token& token) {
    for (char *here = first, *there = second; !token.stop_requested(); std::swap(here, there)) {
      SYS(mremap(here, bytes, bytes, kMove, there));
      std::this_thread::sleep_for(std::chrono::microseconds(300));
    }
  });
  for (size_t round = 0; round < kChildren; ++round) {
    join_child(in_child([&] {
      const bool at_first = !mismatch(first, pages.tag(0));
      pages.now_at(at_first ? first : second, pages.count());
      other.now_at(at_first ? second : first, other.count());
      check_a_sample(pages, round);
      check_a_sample(other, round);
    }));
  }
}

HAZARD(brk_shrinks_and_grows) {
  Pages heap(nullptr, oversize_pages());  // Allocates now: malloc() must not move the break later.
  const auto old_break = reinterpret_cast<uintptr_t>(sbrk(0));
  SYS(sbrk(static_cast<intptr_t>(-old_break % kPage)));
  heap.now_at(SYS(sbrk(static_cast<intptr_t>(heap.bytes()))), heap.count());
  spill(heap);
  heap.check_all();
  SYS(brk(heap.at(0)));
  SYS(brk(heap.at(heap.count())));
  expect_fresh(heap);
}

// Threads replace small mappings as fast as they can, so that evictions in flight meet new
// mappings at old addresses.
HAZARD(replace_during_eviction) {
  constexpr size_t kThreads = 4;
  constexpr size_t kRun = 16;
  constexpr size_t kRounds = 3;
  Pages pages = spilled();
  const auto replace = [&](size_t first, size_t round) {
    if ((first / kRun / kThreads + round) % 2 == 0) {
      SYS(mmap(pages.at(first), kRun * kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0));
    } else {
      SYS(madvise(pages.at(first), kRun * kPage, MADV_DONTNEED));
    }
    for (size_t i = first; i < first + kRun; ++i) {
      pages.now_holds(i, kZeros);
      pages.check(i);
      pages.write(i);
    }
  };
  in_threads(kThreads, [&](size_t thread) {
    for (size_t round = 0; round < kRounds; ++round) {
      for (size_t first = thread * kRun; first < pages.count(); first += kThreads * kRun) {
        pages.check(first + round);
        replace(first, round);
      }
    }
  });
  pages.check_all();
}

}  // namespace
}  // namespace programs
