#include "engine/ending.h"

#include <sys/sysinfo.h>

#include <thread>

#include "limits/usage.h"

namespace spillway::engine {

void reclaim_all(const Path& cgroup, int version, uint64_t usage) {
  (void)write_file(cgroup / (version == 1 ? "memory.force_empty" : "memory.reclaim"),
                   std::to_string(usage));
}

bool drop_dead_swap_cache(const Cgroup& cgroup) {
  constexpr Duration kPatience = 10s;  // In which no write ends.
  // A reclaim can leave pages that it has just written, or that were freed under it.
  constexpr int kMostReclaims = 4;
  Instant deadline = Instant::max();
  uint64_t least_writeback = UINT64_MAX;
  const uint64_t uncertainty = limits::kKernelCountBatch * ::get_nprocs();
  for (int reclaims = 0; reclaims < kMostReclaims;) {
    const MemoryBreakdown memory = cgroup.breakdown();
    // Pages that count as mapped are included, since the counts may be from before the end.
    if (std::min(memory.private_or_swap_cache(), cgroup.usage()) <= uncertainty ||
        !cgroup.is_empty()) {
      break;
    }
    if (memory.writeback <= uncertainty) {
      reclaim_all(cgroup.folder(), cgroup.version(), cgroup.usage());
      ++reclaims;
      least_writeback = UINT64_MAX;
      continue;
    }
    if (memory.writeback < least_writeback) {
      least_writeback = memory.writeback;
      deadline = monotonic_now() + kPatience;
    } else if (monotonic_now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

}  // namespace spillway::engine
