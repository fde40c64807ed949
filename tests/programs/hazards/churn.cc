// A small mapping that is discarded and refilled again and again is left to the kernel for a while.

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <fstream>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kArenaPages = kPagesPerMiB;
constexpr auto kChurnPatience = std::chrono::seconds(20);
constexpr int kTurnoversInAStep = 8;
constexpr int kStepsThatChurn = 80;  // 32 MiB a second, for all that time.

// Whether a userfaultfd is told of the missing pages in the mapping that starts here.
bool is_watched(const void* start) {
  const std::string heading = fmt::format("{:x}-", reinterpret_cast<uintptr_t>(start));
  std::ifstream smaps("/proc/self/smaps");
  std::string line;
  while (std::getline(smaps, line) && !line.starts_with(heading)) {
  }
  while (std::getline(smaps, line) && !line.starts_with("VmFlags:")) {
  }
  return line.find(" um") != line.npos;
}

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

// Steps too few in all that time prove nothing: an emulator is too slow to churn. And under no
// limit there is no pager to wait for.
void repeat_until_watched_is(bool wanted, const Pages& arena, int steps_enough,
                             const std::function<void()>& step) {
  const auto deadline = std::chrono::steady_clock::now() + kChurnPatience;
  for (int steps = 0; is_watched(arena.at(0)) != wanted; ++steps) {
    if (std::getenv("SPILLWAY_TEST_UNCONSTRAINED") != nullptr) {
      return;
    }
    if (std::chrono::steady_clock::now() > deadline) {
      EXPECT(steps < steps_enough, "the arena is still {}", wanted ? "unregistered" : "registered");
      fmt::print(stderr, "NOT TESTED: this machine is too slow for a mapping to churn\n");
      return;
    }
    step();
  }
}

HAZARD(churning_mapping_calms_down) {
  Pages arena = map_arena();
  const Pages ballast = spilled();
  const auto spill_more = [] {
    const Pages more = spilled();
    SYS(munmap(more.at(0), more.bytes()));
  };
  repeat_until_watched_is(true, arena, 0, spill_more);
  repeat_until_watched_is(false, arena, kStepsThatChurn, [&] {
    for (int i = 0; i < kTurnoversInAStep; ++i) {
      turn_over(arena);
    }
  });
  turn_over(arena);
  repeat_until_watched_is(true, arena, 0, spill_more);
  spill_more();
  arena.check_all();
  ballast.check_all();
}

// The pager means to stop watching the arena, and by then cold pages have moved into its place.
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
      usleep(25'000);  // Long enough for the pager to act on what it had seen.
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
