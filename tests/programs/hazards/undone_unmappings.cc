// Unmappings that the kernel begins and then undoes, and real ones that leave the same layout.

#include <fcntl.h>
#include <malloc.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kColdPages = 8 * kPagesPerMiB;

// False if this kernel does not put the mappings back.
bool fail_to_map_over(void* start, size_t bytes) {
  rlimit limit{};
  SYS(getrlimit(RLIMIT_AS, &limit));
  const rlimit none{0, limit.rlim_max};
  SYS(setrlimit(RLIMIT_AS, &none));
  const void* result = mmap(start, bytes, kReadWrite, kPrivate | MAP_FIXED, -1, 0);
  SYS(setrlimit(RLIMIT_AS, &limit));
  EXPECT(result == MAP_FAILED, "the call was meant to fail");
  return msync(start, bytes, MS_ASYNC) == 0;
}

// Makes new mappings while `step` runs again and again, until it is false.
void while_neighbours_appear(const Pages& pages, const std::function<bool()>& step) {
  constexpr int kNeighbours = 20;
  constexpr int kStepsForEach = 30;
  constexpr size_t kApart = 2 * kColdPages * kPage;
  for (int i = 0; i < kNeighbours * kStepsForEach && step(); ++i) {
    if (i % kStepsForEach == 0) {
      SYS(mmap(pages.at(0) - (1 + i / kStepsForEach) * kApart, kApart / 2, kReadWrite,
               kPrivate | MAP_FIXED_NOREPLACE, -1, 0));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

// With room around it.
Pages spilled_apart() {
  void* const place = reinterpret_cast<void*>(0x2200'0000'0000);
  Pages pages(
      SYS(mmap(place, oversize_pages() * kPage, kReadWrite, kPrivate | MAP_FIXED_NOREPLACE, -1, 0)),
      oversize_pages());
  spill(pages);
  return pages;
}

HAZARD(fail_to_map_over_cold_pages) {
  Pages pages = spilled();
  for (const size_t first : {size_t{0}, pages.count() / 8}) {
    if (!fail_to_map_over(pages.at(first), pages.bytes() - 2 * first * kPage)) {
      return;
    }
    pages.check_all();
    spill(pages);
  }
}

HAZARD(fail_to_map_again_and_again) {
  const Pages pages = spilled();
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (size_t i = 0; std::chrono::steady_clock::now() < end; i = (i + 1) % pages.count()) {
    if (!fail_to_map_over(pages.at(0), pages.bytes())) {
      return;
    }
    pages.check(i);
  }
  pages.check_all();
}

HAZARD(fail_to_map_then_move) {
  Pages pages = spilled_apart();
  if (fail_to_map_over(pages.at(0), pages.bytes())) {
    void* const moved = SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(),
                                   MREMAP_MAYMOVE | MREMAP_FIXED, pages.at(0) + 2 * pages.bytes()));
    pages.now_at(moved, pages.count());
    pages.check_all();
  }
}

HAZARD(fail_to_map_then_merge) {
  const Pages pages = wholly_cold(Pages::map(kColdPages).at(0), kColdPages);
  if (fail_to_map_over(pages.at(kColdPages / 2), pages.bytes() / 2)) {
    SYS(mprotect(pages.at(0), pages.bytes(), PROT_READ));
    pages.check_all();
  }
}

HAZARD(fail_to_map_while_another_thread_moves) {
  const bool puts_back = fail_to_map_over(Pages::map(1).at(0), kPage);
  Pages pages = wholly_cold(Pages::map(kColdPages).at(0), kColdPages);
  void* const target = Pages::map(kColdPages).at(0);
  const int call = SYS(open("/proc/thread-self/syscall", O_RDONLY));
  std::atomic<bool> watching = false;
  std::atomic<bool> failed = false;
  std::thread mover([&] {
    for (long number = 0; number != SYS_mmap && !failed; watching = true) {
      std::array<char, 8> text{};
      SYS(pread(call, text.data(), text.size() - 1, 0));
      number = strtol(text.data(), nullptr, 10);
    }
    SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, target));
  });
  while (!watching) {
  }
  // A kernel that does not put the mappings back would leave nothing to move.
  fail_to_map_over(puts_back ? pages.at(0) : target, pages.bytes());
  failed = true;
  mover.join();
  pages.now_at(target, pages.count());
  pages.check_all();
}

HAZARD(fail_to_map_beside_new_mappings) {
  const Pages pages = spilled_apart();
  bool put_back = true;
  while_neighbours_appear(pages,
                          [&] { return put_back = fail_to_map_over(pages.at(0), pages.bytes()); });
  if (put_back) {
    pages.check_all();
  }
}

HAZARD(map_over_cold_pages_beside_new_mappings) {
  Pages pages = spilled_apart();
  size_t next = 0;
  while_neighbours_appear(pages, [&] {
    while (next < pages.count() && !pages.is_out(next)) {
      ++next;
    }
    if (next == pages.count()) {
      return false;
    }
    SYS(mmap(pages.at(next), kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0));
    pages.now_holds(next++, kZeros);
    return true;
  });
  pages.check_all();
}

HAZARD(shrink_while_moving_next_to_cold_pages) {
  constexpr size_t kQuarter = kColdPages / 4;
  const Pages all = wholly_cold(Pages::map(kColdPages).at(0), kColdPages);
  SYS(mremap(all.at(2 * kQuarter), 2 * kQuarter * kPage, kQuarter * kPage,
             MREMAP_MAYMOVE | MREMAP_FIXED, all.at(0)));
  Pages moved(all.at(0), kQuarter);
  for (size_t i = 0; i < kQuarter; ++i) {
    moved.now_holds(i, all.tag(2 * kQuarter + i));
    all.check(kQuarter + i);
  }
  moved.check_all();
}

HAZARD(moves_under_a_debugger) {
  constexpr int kMoves = 4;
  Pages pages = spilled_apart();
  std::thread(pause).detach();
  get_a_debugger();
  for (int move = 0; move < kMoves; ++move) {
    pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(),
                            MREMAP_MAYMOVE | MREMAP_FIXED, pages.at(0) + 2 * pages.bytes())),
                 pages.count());
  }
  pages.check_all();
}

void resize_block(Pages& block, size_t count) {
  const size_t before = block.count();
  block.now_at(realloc(block.at(0), count * kPage), count);
  for (size_t page = before; page < count; ++page) {
    block.write(page);
  }
}

// What an ordinary allocator does, all at once.
HAZARD(threads_reallocate_trim_and_fork) {
  constexpr size_t kWorkers = 8;
  constexpr size_t kLargest = 200;
  constexpr int kStepsForEachFork = 50;
  mallopt(M_MMAP_THRESHOLD, kLargest / 8 * kPage);
  std::atomic<size_t> out = 0;
  in_threads(kWorkers, [&](size_t) {
    std::minstd_rand random(fresh_tag());
    std::vector<Pages> blocks(2 * oversize_pages() / kLargest / kWorkers, Pages(nullptr, 0));
    for (Pages& block : blocks) {
      resize_block(block, 1 + random() % kLargest);
    }
    const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(2);
    while (std::chrono::steady_clock::now() < end) {
      Pages& block = blocks[random() % blocks.size()];
      resize_block(block, 1 + random() % block.count());
      resize_block(block, 1 + random() % kLargest);
      block.check(random() % block.count());
      if (random() % kStepsForEachFork == 0) {
        malloc_trim(0);
        join_child(in_child([&] { block.check_all(); }));
      }
    }
    for (const Pages& block : blocks) {
      out += absent_pages(block.at(0) - reinterpret_cast<uintptr_t>(block.at(0)) % kPage,
                          block.count());
      block.check_all();
    }
  });
  expect_were_out(out, 1);
}

// Afterwards the layout is just as if the unmapping had failed.
HAZARD(shrink_and_grow_again_at_once) {
  Pages pages = spilled();
  for (size_t kept = pages.count() - 1; kept > pages.count() / 2; kept -= pages.count() / 8) {
    SYS(mremap(pages.at(0), pages.bytes(), kept * kPage, 0));
    SYS(mremap(pages.at(0), kept * kPage, pages.bytes(), 0));
    for (size_t i = kept; i < pages.count(); ++i) {
      pages.now_holds(i, kZeros);
    }
    pages.check_all();
    spill(pages);
  }
}

}  // namespace
}  // namespace programs
