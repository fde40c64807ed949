#include "adviser/aging.h"

#include "adviser/mappings.h"
#include "container/advice.h"
#include "os/pidfd.h"

namespace spillway::adviser {
namespace {

constexpr uint64_t kAgingFromPercent = 60;  // Of the limit.
// A process cannot change its mappings during one call. These are aligned, to split no huge page.
constexpr uint64_t kMarkedAtOnce = 64 * kMiB;

void mark_process(pid_t process) {
  const Result<Fd> handle = open_pidfd(process);
  if (!handle) {
    return;
  }
  for (const Mapping& mapping : mappings_with(process, "Anonymous:")) {
    for (uintptr_t start = round_down(mapping.range.start, kMarkedAtOnce);
         start < mapping.range.end; start += kMarkedAtOnce) {
      advise(*handle, mapping.range & Range{start, start + kMarkedAtOnce}, MADV_COLD);
    }
  }
}

}  // namespace

bool is_time_to_start_aging(const ContainerStats& stats) {
  return stats.paged_out_bytes == 0 &&
         stats.peak_total_bytes > stats.limit_bytes / 100 * kAgingFromPercent;
}

void mark_pages_unused(const Cgroup& cgroup) {
  std::ranges::for_each(cgroup.processes(), mark_process);
}

}  // namespace spillway::adviser
