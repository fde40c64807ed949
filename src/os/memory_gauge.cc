#include "os/memory_gauge.h"

#include <algorithm>

#include "base/size.h"
#include "base/text.h"

namespace spillway {
namespace {

// Where each version of the memory controller keeps the same facts.
struct CgroupNames {
  const char* limit;
  const char* usage;
  const char* active_cache;
  const char* inactive_cache;
};

constexpr CgroupNames kVersion1 = {"memory.limit_in_bytes", "memory.usage_in_bytes",
                                   "\ntotal_active_file", "\ntotal_inactive_file"};
constexpr CgroupNames kVersion2 = {"memory.max", "memory.current", "\nactive_file",
                                   "\ninactive_file"};

// The first line of a pressure file is about "some" tasks, and totals microseconds.
Duration read_stall(const Path& path) {
  return std::chrono::microseconds(
      number_after(read_file(path).value_or(""), "total=").value_or(0));
}

Result<MemoryReading> read_host() {
  TRY_ASSIGN(const std::string text, read_file("/proc/meminfo"));
  const auto bytes = [&](const char* label) {
    return number_after(text, label).value_or(0) * kKiB;
  };
  return MemoryReading{.total = bytes("MemTotal:"),
                       .free = bytes("MemFree:"),
                       .available = bytes("MemAvailable:"),
                       .stalled = read_stall("/proc/pressure/memory"),
                       .inactive_cache = bytes("Inactive(file):")};
}

Result<MemoryReading> read_cgroup(const Path& cgroup, const MemoryReading& host) {
  const bool is_version1 = ::access((cgroup / kVersion1.limit).c_str(), F_OK) == 0;
  const CgroupNames& names = is_version1 ? kVersion1 : kVersion2;
  TRY_ASSIGN(const std::string limit, read_file(cgroup / names.limit));
  TRY_ASSIGN(const std::string usage, read_file(cgroup / names.usage));
  TRY_ASSIGN(const std::string statistics, read_file(cgroup / "memory.stat"));
  const uint64_t total = std::min(number_after(limit, "").value_or(UINT64_MAX), host.total);
  const uint64_t free = minus_or_zero(total, number_after(usage, "").value_or(0));
  const uint64_t inactive = number_after(statistics, names.inactive_cache).value_or(0);
  const uint64_t cache = number_after(statistics, names.active_cache).value_or(0) + inactive;
  return MemoryReading{.total = total,
                       .free = std::min(free, host.free),
                       .available = std::min(free + cache, host.available),
                       .stalled = read_stall(cgroup / "memory.pressure"),
                       .inactive_cache = inactive};
}

}  // namespace

Result<MemoryReading> read_memory(const Path& cgroup) {
  TRY_ASSIGN(const MemoryReading host, read_host());
  if (cgroup.empty()) {
    return host;
  }
  return read_cgroup(cgroup, host);
}

}  // namespace spillway
