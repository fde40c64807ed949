// A process that shares the memory is killed as it changes the layout.

#include <sched.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kMovedPages = 4 * kPagesPerMiB;
constexpr int kMoveToPlace = MREMAP_MAYMOVE | MREMAP_FIXED;

// The kill comes just before, during or just after the change.
void be_killed_during(const std::function<void()>& change) {
  std::vector<char> stack(16 * kPage, 1);
  std::atomic<bool> begun = false;
  std::function<void()> body = [&] {
    begun = true;
    change();
  };
  const auto run = [](void* call) {
    (*static_cast<std::function<void()>*>(call))();
    return 0;
  };
  const pid_t sharer = SYS(clone(run, stack.data() + stack.size(), CLONE_VM | SIGCHLD, &body));
  while (!begun) {
    std::this_thread::yield();
  }
  SYS(kill(sharer, SIGKILL));
  SYS(waitpid(sharer, nullptr, 0));
}

HAZARD(sharer_is_killed_in_a_discard) {
  constexpr size_t kPages = 4 * kPagesPerMiB;
  const Pages fenced = Pages::map(kPages + 1);
  SYS(mprotect(fenced.at(0), kPage, PROT_NONE));
  const Pages pages = wholly_cold(fenced.at(1), kPages);
  be_killed_during([&] { madvise(pages.at(0), kPage, MADV_DONTNEED); });
  join_child(in_child([&] {
    for (size_t page = 1; page < kPages; ++page) {
      pages.check(page);
    }
  }));
}

HAZARD(sharer_is_killed_in_an_unmapping_after_pages_were_freed) {
  constexpr size_t kPages = kPagesPerMiB;
  const Pages all = wholly_cold(Pages::map(3 * kPages).at(0), 3 * kPages);
  std::thread other([&] { SYS(munmap(all.at(2 * kPages), kPage)); });
  SYS(madvise(all.at(0), kPages * kPage, MADV_FREE));
  other.join();
  be_killed_during([&] { munmap(all.at(kPages), kPages * kPage); });
  for (size_t page = 0; page < kPages; ++page) {
    EXPECT(!mismatch(all.at(page), all.tag(page), true), "freed page {} has another's bytes", page);
  }
}

char* vacant_place(size_t index) {
  return reinterpret_cast<char*>(0x2300'0000'0000 + (index << 30));
}

Pages cold_block() {
  return wholly_cold(Pages::map(kMovedPages).at(0), kMovedPages);
}

void have_a_killed_sharer_move(Pages& pages, void* to, int flags = 0) {
  const auto move = [&] {
    mremap(pages.at(0), pages.bytes(), pages.bytes(), kMoveToPlace | flags, to);
  };
  be_killed_during(move);
  const bool has_moved = msync(to, kPage, MS_ASYNC) == 0 && !mismatch(to, pages.tag(0));
  if (!has_moved) {
    move();
  }
  pages.now_at(to, pages.count());
}

HAZARD(sharer_is_killed_in_a_move) {
  Pages pages = cold_block();
  have_a_killed_sharer_move(pages, vacant_place(0));
  pages.check_all();
}

HAZARD(sharer_is_killed_in_a_move_before_a_fork) {
  Pages pages = cold_block();
  have_a_killed_sharer_move(pages, vacant_place(0));
  join_child(in_child([&] { pages.check_all(); }));
  pages.check_all();
}

HAZARD(sharer_is_killed_in_a_move_before_the_old_place_is_mapped_again) {
  Pages pages = cold_block();
  Pages fresh(pages.at(0), kMovedPages);
  have_a_killed_sharer_move(pages, vacant_place(0));
  SYS(mmap(fresh.at(0), fresh.bytes(), kReadWrite, kPrivate | MAP_FIXED, -1, 0));
  fresh.write_all();
  press_on_memory();
  pages.check_all();
  fresh.check_all();
}

HAZARD(sharer_is_killed_in_a_move_before_another_to_the_old_place) {
  Pages pages = cold_block();
  Pages others = cold_block();
  void* const old_place = pages.at(0);
  have_a_killed_sharer_move(pages, vacant_place(0));
  SYS(mremap(others.at(0), others.bytes(), others.bytes(), kMoveToPlace, old_place));
  others.now_at(old_place, kMovedPages);
  pages.check_all();
  others.check_all();
}

HAZARD(sharer_is_killed_in_a_move_that_leaves_the_old_place_mapped) {
  Pages pages = cold_block();
  const Pages emptied(pages.at(0), kMovedPages);
  have_a_killed_sharer_move(pages, vacant_place(0), MREMAP_DONTUNMAP);
  emptied.check_all();
  pages.check_all();
}

void clear_the_old_place_after_a_killed_move(const std::function<void(const Pages&)>& clear) {
  Pages pages = cold_block();
  const Pages emptied(pages.at(0), kMovedPages);
  have_a_killed_sharer_move(pages, vacant_place(0), MREMAP_DONTUNMAP);
  clear(emptied);
  pages.check_all();
}

HAZARD(sharer_is_killed_in_a_move_whose_old_place_is_then_unmapped) {
  clear_the_old_place_after_a_killed_move(
      [](const Pages& place) { SYS(munmap(place.at(0), place.bytes())); });
}

HAZARD(sharer_is_killed_in_a_move_whose_old_place_is_then_discarded) {
  clear_the_old_place_after_a_killed_move([](const Pages& place) {
    SYS(madvise(place.at(0), place.bytes() / 2, MADV_DONTNEED));
    SYS(madvise(place.at(0), place.bytes(), MADV_DONTNEED));
    place.check_all();
  });
}

HAZARD(sharer_is_killed_in_a_move_and_another_in_a_second) {
  Pages pages = cold_block();
  Pages others = cold_block();
  have_a_killed_sharer_move(pages, vacant_place(0));
  have_a_killed_sharer_move(others, vacant_place(1));
  pages.check_all();
  others.check_all();
}

HAZARD(sharer_is_killed_in_a_move_onto_cold_pages) {
  Pages pages = cold_block();
  have_a_killed_sharer_move(pages, cold_block().at(0));
  pages.check_all();
}

}  // namespace
}  // namespace programs
