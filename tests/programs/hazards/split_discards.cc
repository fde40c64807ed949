// Cold pages are discarded while their mapping is being split and merged again.

#include <sched.h>
#include <signal.h>

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "hazards/hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

using Call = std::function<void()>;

void beside_a_thread(const Call& own, const Call& others) {
  const std::jthread other(others);
  own();
}

void beside_a_sharer(const Call& own, const Call& sharers) {
  std::vector<char> stack(16 * kPage, 1);
  const auto run = [](void* body) {
    (*static_cast<const Call*>(body))();
    return 0;
  };
  const pid_t sharer = SYS(
      clone(run, stack.data() + stack.size(), kShareMemory | SIGCHLD, const_cast<Call*>(&sharers)));
  own();
  join_child(sharer);
}

// `discard` is given each run of some spilled pages in turn. Each must hold zeros afterwards, or
// what it has written.
void discard_beside_splits(const std::function<void(const Call&, const Call&)>& do_both,
                           const std::function<void(Pages&)>& discard) {
  constexpr size_t kRun = 64;
  const Pages pages = spilled();
  std::vector<Pages> runs;
  for (size_t first = 0; first < pages.count(); first += kRun) {
    runs.emplace_back(pages.at(first), kRun);
  }
  std::atomic<size_t> next = 0;
  const auto discard_all = [&] {
    for (; next < runs.size(); ++next) {
      discard(runs[next]);
    }
  };
  const auto split = [&] {
    for (size_t run = 0; run < runs.size(); run = next) {
      SYS(madvise(runs[run].at(kRun / 2), kRun / 2 * kPage, MADV_DONTDUMP));
      SYS(madvise(runs[run].at(kRun / 2), kRun / 2 * kPage, MADV_DODUMP));
    }
  };
  do_both(discard_all, split);
  for (const Pages& run : runs) {
    run.check_all();
  }
}

void discard_by_a_call(Pages& run) {
  SYS(madvise(run.at(0), run.bytes(), MADV_DONTNEED));
}

HAZARD(discard_while_another_thread_splits_the_mapping) {
  discard_beside_splits(beside_a_thread, discard_by_a_call);
}

HAZARD(discard_while_a_sharer_splits_the_mapping) {
  discard_beside_splits(beside_a_sharer, discard_by_a_call);
}

HAZARD(split_the_mapping_while_a_sharer_discards) {
  discard_beside_splits(
      [](const Call& discard, const Call& split) { beside_a_sharer(split, discard); },
      discard_by_a_call);
}

HAZARD(discard_by_a_ring_while_another_thread_splits_the_mapping) {
  const Ring ring;
  discard_beside_splits(beside_a_thread, [&](Pages& run) {
    EXPECT(ring.advise(run, MADV_DONTNEED) == 0, "the advice was refused");
  });
}

// The call fails for the hole, but only once it has done the rest.
HAZARD(discard_over_a_hole_while_another_thread_splits_the_mapping) {
  discard_beside_splits(beside_a_thread, [](Pages& run) {
    SYS(munmap(run.at(0), kPage));
    EXPECT(madvise(run.at(0), run.bytes(), MADV_DONTNEED) < 0 && errno == ENOMEM, "no ENOMEM");
    SYS(mmap(run.at(0), kPage, kReadWrite, kPrivate | MAP_FIXED_NOREPLACE, -1, 0));
  });
}

// A write cancels the freeing.
HAZARD(free_lazily_while_another_thread_splits_the_mapping) {
  discard_beside_splits(beside_a_thread, [](Pages& run) {
    SYS(madvise(run.at(0), run.bytes(), MADV_FREE));
    run.write_all();
  });
}

}  // namespace
}  // namespace programs
