#include "limits/meter.h"

#include <fcntl.h>
#include <sys/sysinfo.h>

#include <array>

#include "base/text.h"
#include "container/cgroups/cgroup_files.h"

namespace spillway::limits {
namespace {

std::string read_short_file(const Fd& file) {
  std::array<char, 64> text;
  const ssize_t length = read_at(file, text.data(), text.size());
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))};
}

}  // namespace

Result<Meter> Meter::open(const Cgroup& cgroup) {
  Meter meter(cgroup);
  const char* swap = cgroup.version() == 2 ? "memory.swap.current" : "memory.memsw.usage_in_bytes";
  meter.swap_ = open_or_nothing(cgroup.folder() / swap, O_RDONLY);
  if (!meter.swap_) {
    return errno_failure("paging needs the kernel to count each cgroup's swap: open {}",
                         (cgroup.path() / swap).string());
  }
  const char* events = cgroup.version() == 2 ? "memory.events.local" : kOomControl;
  TRY_ASSIGN(meter.events_, open_file(cgroup.folder() / events, O_RDONLY));
  if (cgroup.version() == 1) {
    meter.kernel_memory_ =
        open_or_nothing(cgroup.folder() / "memory.kmem.usage_in_bytes", O_RDONLY);
  }
  return meter;
}

Charges Meter::charges() const {
  const uint64_t resident = cgroup_.usage();
  const uint64_t swap = to_number(read_short_file(swap_));
  const std::string events = read_short_file(events_);
  if (cgroup_.version() == 2) {
    return {resident, swap, false, number_after(events, "high").value_or(0)};
  }
  return {resident, minus_or_zero(swap, resident), events.find("under_oom 1") != std::string::npos};
}

uint64_t Meter::allowance(uint64_t resident) const {
  if (cgroup_.version() == 2) {
    return read_limit(cgroup_.folder() / kSwapMax);
  }
  const uint64_t both = read_limit(cgroup_.folder() / kMemoryAndSwapLimit);
  return both < Cgroup::kUnlimited ? minus_or_zero(both, resident) : both;
}

HostSwap HostSwap::read() {
  struct sysinfo host {};
  ::sysinfo(&host);
  return {host.totalswap * host.mem_unit, host.freeswap * host.mem_unit};
}

// The files cannot be read in one step, so the lesser of the charges before and after counts.
Usage Meter::usage() const {
  const Charges before = charges();
  const MemoryBreakdown parts = cgroup_.breakdown();
  const bool is_version1 = cgroup_.version() == 1;
  const uint64_t caches =
      is_version1 ? to_number(read_short_file(kernel_memory_)) : parts.name_caches;
  const Charges after = charges();
  const uint64_t charged = std::min(before.resident + before.swap, after.resident + after.swap);
  const uint64_t counted_twice = is_version1 ? 0 : parts.swap_cache + parts.compressed;
  const uint64_t of_files = minus_or_zero(parts.files, parts.shared);
  const uint64_t given_back = minus_or_zero(parts.page_cache, of_files);  // It is on their lists.
  const uint64_t unmapped =
      minus_or_zero(std::max(before.resident, after.resident),
                    parts.anonymous + parts.files + std::max(caches, parts.kernel));
  return {.needed = minus_or_zero(charged, of_files + counted_twice),
          .swapped = is_version1
                         ? parts.swapped
                         : minus_or_zero(std::min(before.swap, after.swap), parts.swap_cache),
          .evictable = parts.unlocked + parts.page_cache,
          .unevictable = parts.locked + std::max(caches, parts.kernel),
          .writeback = parts.writeback,
          .sockets = parts.sockets,
          .unmapped_shared = static_cast<int64_t>(parts.shared - parts.mapped_cache),
          .droppable = given_back + caches,
          .in_transit = unmapped,
          .paged_in = parts.swapped_in,
          .major_faults = parts.major_faults};
}

// Not every kernel counts a cgroup's page-outs. But what has left is in swap, or has come back.
void add_reading(ContainerStats& stats, const Usage& usage) {
  const uint64_t paged_in = std::max(stats.paged_in_bytes, usage.paged_in);
  stats.paged_out_bytes +=
      minus_or_zero(usage.swapped + paged_in, stats.swapped_bytes + stats.paged_in_bytes);
  stats.paged_in_bytes = paged_in;
  stats.swapped_bytes = usage.swapped;
  stats.faults = std::max(stats.faults, usage.major_faults);
  stats.peak_swapped_bytes = std::max(stats.peak_swapped_bytes, usage.swapped);
  stats.peak_total_bytes = std::max(stats.peak_total_bytes, usage.kept());
}

}  // namespace spillway::limits
