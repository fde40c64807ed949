// mremap() fills the new part of a locked mapping, and must find room for it.

#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr int kToThere = MREMAP_MAYMOVE | MREMAP_FIXED;

void* move_and_extend(void* from, size_t old_pages, size_t new_pages, void* to = nullptr) {
  to = to != nullptr ? to : Pages::map(new_pages).at(0);
  alarm(20);
  SYS(mremap(from, old_pages * kPage, new_pages * kPage, kToThere, to));
  alarm(0);
  return to;
}

// As realloc() does it under mlockall().
void move_and_extend_locked_pages(
    const std::function<void(const std::function<void()>&)>& have_done) {
  constexpr size_t kPages = 2 * kPagesPerMiB;
  Pages pages = wholly_cold(Pages::map(kPages).at(0), kPages);
  const Pages ballast = spilled();
  SYS(mlock(pages.at(0), pages.bytes()));
  const size_t count = kPages + limit_pages() / 4;
  void* const place = Pages::map(count).at(0);

  alarm(30);
  have_done([&] { SYS(mremap(pages.at(0), pages.bytes(), count * kPage, kToThere, place)); });
  pages.now_at(place, count);
  alarm(0);
  EXPECT(pages.pages_out() == 0, "not all of it is in memory");
  pages.check_all();
  ballast.check_all();
}

HAZARD(move_and_extend_a_locked_mapping) {
  move_and_extend_locked_pages([](const auto& call) { call(); });
}

HAZARD(sharer_moves_and_extends_a_locked_mapping) {
  move_and_extend_locked_pages([](const std::function<void()>& call) {
    std::vector<char> stack(16 * kPage, 1);
    const auto run = [](void* body) {
      (*static_cast<const std::function<void()>*>(body))();
      return 0;
    };
    join_child(SYS(clone(run, stack.data() + stack.size(), kShareMemory | SIGCHLD,
                         const_cast<std::function<void()>*>(&call))));
  });
}

// With no old pages, the call duplicates the mapping.
void widen_locked_window(size_t old_pages, size_t count, int protection) {
  const Pages area = Pages::map(count + 1 + oversize_pages());
  Pages pages(SYS(mmap(area.at(count + 1), oversize_pages() * kPage, kReadWrite,
                       kAnonymousShared | MAP_FIXED, -1, 0)),
              oversize_pages());
  spill(pages);
  void* const window = SYS(mremap(pages.at(0), 0, kPage, kToThere, area.at(count)));
  SYS(mlock(window, kPage));
  SYS(mprotect(window, kPage, protection));
  press_on_memory();
  press_with_unmapped_pages();
  expect_were_out(absent_pages(pages.at(0), count), 1);
  Pages view = pages;
  view.now_at(move_and_extend(window, old_pages, count, area.at(0)), count);
  EXPECT(view.pages_out() == 0, "not all of it is in memory");
  view.check_all();
  pages.check_all();
}

HAZARD(locked_window_on_shared_memory_is_widened_over_cold_pages) {
  widen_locked_window(1, 3 * kPagesPerMiB, kReadWrite);
}

HAZARD(locked_window_on_shared_memory_is_duplicated_over_cold_pages) {
  widen_locked_window(0, limit_pages() / 3, PROT_READ);
}

HAZARD(locked_mapping_grows_to_half_the_limit_as_it_moves) {
  const Pages pressure = spilled();
  Pages pages = Pages::map(kPagesPerMiB);
  pages.write_all();
  SYS(mlock(pages.at(0), pages.bytes()));
  pressure.check_all();
  pages.now_at(move_and_extend(pages.at(0), pages.count(), limit_pages() / 2), limit_pages() / 2);
  pages.check_all();
  pages.write_all();
  pressure.check_all();
  EXPECT(pages.pages_out() == 0, "locked pages were taken away");
  pages.check_all();
}

HAZARD(locked_mapping_grows_over_pages_as_they_leave) {
  constexpr size_t kBlockPages = 2 * kPagesPerMiB;
  Pages pressure = spilled();
  const std::jthread presser([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      pressure.write_all();
    }
  });
  std::vector<Pages> blocks;
  while (blocks.size() < 8) {
    blocks.emplace_back(Pages::map(kBlockPages)).write_all();
  }
  std::optional<Pages> locked;
  const time_t until = time(nullptr) + 4;
  for (size_t next = 0; time(nullptr) < until; ++next) {
    if (!locked) {
      locked.emplace(Pages::map(1)).write_all();
      SYS(mlock(locked->at(0), kPage));
    }
    if (Pages& block = blocks[next % blocks.size()]; block.is_out(kBlockPages / 2)) {
      locked->now_at(move_and_extend(locked->at(0), 1, kBlockPages, block.at(0)), kBlockPages);
      locked->check_all();
      SYS(munmap(locked->at(0), locked->bytes()));
      locked.reset();
      block = Pages::map(kBlockPages);
      block.write_all();
    }
  }
}

// The first thread's call ends while the second's keeps the layout changing.
HAZARD(calls_that_follow_the_growth_of_locked_memory_do_not_fail) {
  constexpr size_t kRounds = 12;
  const Pages pool = Pages::map(4 * kRounds);
  Pages pressure = spilled();
  const std::jthread presser([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      pressure.write_all();
    }
  });
  const auto grow = [&](size_t number, size_t count) {
    return SYS(mremap(pool.at(2 * number), kPage, count * kPage, MREMAP_MAYMOVE));
  };
  for (size_t number = 0; number < 2 * kRounds; ++number) {
    SYS(mlock(pool.at(2 * number), kPage));
  }
  for (size_t round = 0; round < kRounds; ++round) {
    Pages untouched = Pages::map(limit_pages() / 3);
    untouched.write(0);
    usleep(100'000);
    const std::jthread other([&] {
      usleep(6000 + round * 1500);
      grow(kRounds + round, 2);
    });
    void* const grown = grow(round, 2 * kPagesPerMiB);
    for (size_t page = untouched.count() - 1; page > 0; --page) {
      SYS(uname(reinterpret_cast<utsname*>(untouched.at(page))));
    }
    SYS(munmap(untouched.at(0), untouched.bytes()));
    SYS(munmap(grown, 2 * kPagesPerMiB * kPage));
  }
}

void grow_beside_forks(const Pages& pressure) {
  constexpr size_t kGrown = 64;
  const std::jthread forker([](const std::stop_token& token) {
    while (!token.stop_requested()) {
      join_child(in_child([] {}));
    }
  });
  for (size_t round = 0; round < 20; ++round) {
    Pages pages(pressure.at(2 * round), 1);
    pages.write_all();
    SYS(mlock(pages.at(0), kPage));
    pages.now_at(move_and_extend(pages.at(0), 1, kGrown), kGrown);
    pages.check_all();
    SYS(munmap(pages.at(0), pages.bytes()));
  }
}

HAZARD(locked_mappings_grow_and_move_while_another_thread_forks) {
  const Pages pressure = spilled();
  join_child(in_child([&] { grow_beside_forks(pressure); }));
  grow_beside_forks(pressure);
}

// With `shared`, a window on shared memory grows over cold pages.
void grow_in_new_children(bool shared) {
  constexpr size_t kGrown = kPagesPerMiB;
  const Pages all = shared ? spilled_shared() : spilled();
  for (size_t first = 0; first < 20 * kGrown; first += kGrown) {
    void* const window =
        shared ? SYS(mremap(all.at(first), 0, kPage, MREMAP_MAYMOVE)) : all.at(first);
    join_child(in_child([&] {
      SYS(mlock(window, kPage));
      const std::jthread forker([] { join_child(in_child([] {})); });
      Pages grown(move_and_extend(window, 1, kGrown), kGrown);
      for (size_t page = 0; page < (shared ? kGrown : 1); ++page) {
        grown.now_holds(page, all.tag(first + page));
      }
      grown.check_all();
      if (!shared) {  // It must still be one mapping.
        grown.now_at(move_and_extend(grown.at(0), kGrown, kGrown + 1), kGrown + 1);
        grown.check_all();
      }
    }));
  }
  all.check_all();
}

HAZARD(locked_mappings_grow_and_move_beside_forks_in_new_children) {
  grow_in_new_children(false);
}

HAZARD(locked_shared_mappings_grow_and_move_beside_forks_in_new_children) {
  grow_in_new_children(true);
}

}  // namespace
}  // namespace programs
