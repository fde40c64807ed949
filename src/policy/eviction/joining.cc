#include "policy/eviction/joining.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "container/advice.h"
#include "container/cgroups/cgroup.h"
#include "policy/eviction/join_gate.h"
#include "policy/frames.h"
#include "policy/mappings.h"
#include "policy/pagemap.h"

namespace spillway::policy {
namespace {

// Zero if it is not known.
ino_t memory_cgroup_of(pid_t process) {
  // Finding a path takes a reading of all the host's mounts.
  constexpr size_t kMostKnownPaths = 256;
  thread_local std::map<std::string, Path> paths;
  if (paths.size() >= kMostKnownPaths) {
    paths.clear();
  }
  Path& path = paths[read_file(proc_path(process, "cgroup")).value_or("")];
  if (path.empty()) {
    path = Cgroup::path_of(process).value_or({});
  }
  struct stat folder {};
  return ::stat(path.c_str(), &folder) == 0 ? folder.st_ino : 0;
}

bool is_mapped_only_here(uint64_t entry) {
  constexpr uint64_t kOwn = Pagemap::kPresent | Pagemap::kMappedOnlyHere;
  return (entry & (kOwn | Pagemap::kFileOrShared)) == kOwn;
}

bool has_own_frames(const Pagemap::Entries& entries, ino_t cgroup) {
  const Result<Frames>& frames = Frames::of_this_thread();
  if (!frames || cgroup == 0) {
    return false;
  }
  // Each run of adjacent frames takes two calls.
  Pagemap::Entries numbers{};
  std::ranges::transform(entries, numbers.begin(),
                         [](uint64_t entry) { return entry & Pagemap::kFrame; });
  std::ranges::sort(numbers);
  for (size_t first = 0, end = 1; end <= numbers.size(); ++end) {
    if (end < numbers.size() && numbers[end] == numbers[end - 1] + 1) {
      continue;
    }
    if (!frames->are_private_to(cgroup, numbers[first], end - first)) {
      return false;
    }
    first = end;
  }
  return true;
}

}  // namespace

// The pages are looked at last, since they change the soonest.
bool is_own_memory(RegionId region) {
  const std::vector<Mapping> mappings = read_mappings(region.process, region.start);
  if (mappings.empty() || mappings.back().has_file() ||
      !mappings.back().range.covers(Range::of_pages(region.start, kRegionPages))) {
    return false;
  }
  const ino_t cgroup = memory_cgroup_of(region.process);
  const Pagemap::Entries entries = Pagemap(region.process).region(region.start);
  return std::ranges::all_of(entries, is_mapped_only_here) && has_own_frames(entries, cgroup);
}

// The huge page is charged before the small ones are freed.
uint64_t join(const Fd& process, RegionId region, SoftLimit& limit) {
  bool is_joined = false;
  limit.within_room(kRegionBytes, [&] {
    is_joined = check_huge_page_settings() && is_own_memory(region) &&
                advise(process, Range::of_pages(region.start, kRegionPages), kAdviceCollapse);
  });
  const uint64_t entry = is_joined ? Pagemap(region.process).entry(region.start) : 0;
  return (entry & Pagemap::kPresent) != 0 ? entry & Pagemap::kFrame : 0;
}

bool map_if_still_in_memory(RegionId region, uint64_t first_frame) {
  const Result<Frames>& frames = Frames::of_this_thread();
  if (!frames || !frames->is_in_huge_page(first_frame) || !frames->is_in_swap_cache(first_frame)) {
    return false;
  }
  const Pagemap::Entries entries = Pagemap(region.process).region(region.start);
  const auto* const swapped = std::ranges::find_if(
      entries, [](uint64_t entry) { return (entry & Pagemap::kSwapped) != 0; });
  if (swapped == entries.end() ||
      chunks_with(Pagemap::pages_with(entries, Pagemap::kPresent)) != 0) {
    return false;
  }
  std::byte ignored{};
  const uintptr_t address = region.start + (swapped - entries.begin()) * kPageSize;
  return read_at(open_or_nothing(proc_path(region.process, "mem"), O_RDONLY), &ignored, 1,
                 static_cast<off_t>(address)) == 1;
}

// MADV_COLD splits a huge page of which it is given a part, unless that is being written to swap or
// a fork has come to share it.
bool split_joined(const Fd& process, RegionId region, uint64_t first_frame) {
  const Result<Frames>& frames = Frames::of_this_thread();
  const Pagemap::Entries entries = Pagemap(region.process).region(region.start);
  for (size_t page = 0; frames && page < entries.size(); ++page) {
    const uint64_t frame = first_frame + page;
    if ((entries[page] & (Pagemap::kPresent | Pagemap::kFrame)) == (Pagemap::kPresent | frame) &&
        frames->is_in_huge_page(frame)) {
      advise(process, Range::of_pages(region.start + page * kPageSize, 1), MADV_COLD);
      return !frames->is_in_huge_page(frame);
    }
  }
  return true;
}

}  // namespace spillway::policy
