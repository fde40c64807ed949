#include "policy/readahead/fetchable_ranges.h"

#include <sys/stat.h>

#include <algorithm>
#include <span>

#include "container/cgroups/cgroup.h"
#include "os/threads.h"
#include "policy/frames.h"

namespace spillway::policy {
namespace {

constexpr Duration kMappingsFreshFor = 1s;
constexpr Duration kMappingsKeptFor = 5s;
constexpr int kRestOverReading = 10;  // However many processes and mappings there are.

// From the first that ends above the address.
std::span<const Mapping> mappings_from(const std::vector<Mapping>& all, uintptr_t address) {
  return {std::ranges::upper_bound(all, address, {},
                                   [](const Mapping& each) { return each.range.end; }),
          all.end()};
}

const Mapping* mapping_at(const std::vector<Mapping>& all, uintptr_t address) {
  const std::span<const Mapping> rest = mappings_from(all, address);
  return !rest.empty() && rest.front().range.contains(address) ? &rest.front() : nullptr;
}

}  // namespace

FetchableRanges::FetchableRanges() {
  struct stat own {};
  agents_cgroup_ =
      ::stat(Cgroup::path_of(::getpid()).value_or({}).c_str(), &own) == 0 ? own.st_ino : 0;
}

// They are read early if the fault does not agree with them.
const std::vector<Mapping>& FetchableRanges::mappings_of(pid_t process, uintptr_t fault,
                                                         bool has_file) {
  const Instant now = monotonic_now();
  const Known& known = known_[process];
  const Mapping* const faulted = mapping_at(known.mappings, fault);
  if (now >= rest_until_ && (now - known.read_at > kMappingsFreshFor || faulted == nullptr ||
                             faulted->has_file() != has_file)) {
    std::erase_if(known_,
                  [&](const auto& each) { return now - each.second.read_at > kMappingsKeptFor; });
    const Duration before = thread_cpu_time();
    known_[process] = {read_mappings(process), now};
    rest_until_ = now + (thread_cpu_time() - before) * kRestOverReading;
  }
  return known_[process].mappings;
}

FetchableRanges::Found FetchableRanges::find(pid_t process, const Pagemap& pagemap, uintptr_t fault,
                                             Range wanted) {
  const uint64_t entry = pagemap.entry(fault);
  Found found{.ranges = {}, .is_shared_memory = (entry & Pagemap::kFileOrShared) != 0};
  const Result<Frames>& frames = Frames::of_this_thread();
  const uint64_t frame = entry & Pagemap::kFrame;
  const bool is_swappable =
      (entry & Pagemap::kPresent) != 0 && frames && frames->is_swappable(frame);
  has_charged_agent_ |= is_swappable && frames->cgroup_of(frame) == agents_cgroup_;
  if (has_charged_agent_ || (found.is_shared_memory && !is_swappable)) {
    return found;
  }
  const std::vector<Mapping>& all = mappings_of(process, fault, found.is_shared_memory);
  const Mapping* const faulted = mapping_at(all, fault);
  if (faulted == nullptr || faulted->has_file() != found.is_shared_memory) {
    return found;
  }
  for (const Mapping& each : mappings_from(all, wanted.start)) {
    if (each.range.start >= wanted.end) {
      break;
    }
    if (each.device == faulted->device) {
      found.ranges.push_back(each.range & wanted);
    }
  }
  return found;
}

}  // namespace spillway::policy
