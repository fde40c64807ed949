#include "engine/ending.h"

#include <sys/sysinfo.h>

#include <thread>

#include "limits/usage.h"

namespace spillway::engine {

void drop_dead_swap_cache(const Cgroup& cgroup) {
  constexpr Duration kPatience = 10s;  // In which no write ends.
  Instant deadline = monotonic_now() + kPatience;
  uint64_t least_writeback = UINT64_MAX;
  const uint64_t uncertainty = limits::kKernelCountBatch * ::get_nprocs();
  while (cgroup.is_empty() && monotonic_now() < deadline) {
    const MemoryBreakdown memory = cgroup.breakdown();
    // Linux 6.1 has no count of it on cgroup v1. With no process left, it is what the anonymous
    // lists hold beside tmpfs files.
    if (std::max(memory.swap_cache, minus_or_zero(memory.unlocked, memory.shared)) <= uncertainty) {
      return;
    }
    if (memory.writeback <= uncertainty) {
      const char* file = cgroup.version() == 1 ? "memory.force_empty" : "memory.reclaim";
      (void)write_file(cgroup.folder() / file, std::to_string(cgroup.usage()));
      return;
    }
    if (memory.writeback < least_writeback) {
      least_writeback = memory.writeback;
      deadline = monotonic_now() + kPatience;
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace spillway::engine
