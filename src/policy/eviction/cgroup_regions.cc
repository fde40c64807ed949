#include "policy/eviction/cgroup_regions.h"

#include <sys/stat.h>

#include <algorithm>

#include "container/cgroups/cgroup_walk.h"

namespace spillway::policy {
namespace {

constexpr Duration kMembersKeptFor = 200ms;

// Advice to page out passes over these settings, which the kernel's own reclaim obeys.
bool is_protected(const Path& cgroup, bool is_inner) {
  const auto setting = [&](const char* file) { return read_file(cgroup / file).value_or(""); };
  const auto is_set = [&](const char* file) {
    return !setting(file).empty() && setting(file) != "0\n";
  };
  return setting("memory.swappiness") == "0\n" || setting("memory.swap.max") == "0\n" ||
         (is_inner && (is_set("memory.min") || is_set("memory.low")));
}

}  // namespace

void CgroupRegions::find_members() {
  std::set<ino_t> open;
  (void)for_each_cgroup(cgroup_.folder(), [&, own = cgroup_.id()](const Path& each) {
    struct stat folder {};
    if (::stat(each.c_str(), &folder) == 0 && !is_protected(each, folder.st_ino != own)) {
      open.insert(folder.st_ino);
    }
  });
  if (std::exchange(open_cgroups_, open) != open) {
    known_.clear();
  }
  processes_ = cgroup_.processes();
  std::ranges::sort(processes_);
  processes_.erase(std::unique(processes_.begin(), processes_.end()), processes_.end());
}

std::vector<RegionId> CgroupRegions::list() {
  if (const Instant now = monotonic_now(); now - members_found_at_ >= kMembersKeptFor) {
    members_found_at_ = now;
    find_members();
  }
  std::vector<RegionId> listed;
  std::map<RegionId, Known> earlier = std::exchange(known_, {});
  for (const pid_t process : processes_) {
    for (const PageTables::Slot& slot : tables_.list(Pagemap(process))) {
      const RegionId id = listed.emplace_back(RegionId{process, slot.start});
      auto node = earlier.extract(id);
      (node ? known_.insert(known_.end(), std::move(node)) : known_.try_emplace(known_.end(), id))
          ->second.slot = slot;
    }
  }
  return listed;
}

std::optional<RegionSample> CgroupRegions::sample(RegionId id) {
  const auto found = known_.find(id);
  if (found == known_.end()) {
    return std::nullopt;
  }
  Known& known = found->second;
  const auto [sample, frame] = tables_.read(known.slot);
  if (frame != 0 && std::exchange(known.judged_frame, frame) != frame) {
    known.is_ours = frames_.is_swappable(frame) && open_cgroups_.contains(frames_.cgroup_of(frame));
  }
  return known.is_ours ? std::optional(sample) : std::nullopt;
}

}  // namespace spillway::policy
