// Cold pages are moved into the place of a mapping that has been discarded and refilled many times.

#include <unistd.h>

#include <atomic>
#include <chrono>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kArenaPages = kPagesPerMiB;

// With nothing on either side that it could merge with.
Pages map_arena() {
  const Pages fenced = Pages::map(kArenaPages + 2);
  SYS(mprotect(fenced.at(0), kPage, PROT_NONE));
  SYS(mprotect(fenced.at(kArenaPages + 1), kPage, PROT_NONE));
  return {fenced.at(1), kArenaPages};
}

void turn_over(Pages& arena) {
  SYS(madvise(arena.at(0), arena.bytes(), MADV_DONTNEED));
  arena.now_zeros();
  arena.check(0);
  arena.write_all();
  arena.check_all();
}

HAZARD(cold_pages_replace_a_churning_mapping) {
  Pages arena = map_arena();
  Pages cold = spilled();
  std::atomic<bool> done = false;
  in_threads(2, [&](size_t thread) {
    if (thread > 0) {
      for (Pages other = map_arena(); !done;) {
        turn_over(other);
      }
      return;
    }
    for (size_t first = 0; first + kArenaPages <= cold.count(); first += 2 * kArenaPages) {
      for (size_t i = 0; i < 12 + first / kArenaPages % 13; ++i) {
        turn_over(arena);
      }
      SYS(mremap(cold.at(first), arena.bytes(), arena.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED,
                 arena.at(0)));
      for (size_t i = 0; i < kArenaPages; ++i) {
        arena.now_holds(i, cold.tag(first + i));
      }
      arena.check_all();
    }
    done = true;
  });
}

}  // namespace
}  // namespace programs
