#include "policy/eviction/cgroup_regions.h"

#include <sys/stat.h>

#include <algorithm>
#include <unordered_set>

#include "container/cgroups/cgroup_walk.h"

namespace spillway::policy {
namespace {

constexpr Duration kMembersKeptFor = 200ms;

// Zero if it has gone.
ino_t id_of_cgroup(const Path& cgroup) {
  struct stat folder {};
  return ::stat(cgroup.c_str(), &folder) == 0 ? folder.st_ino : 0;
}

// Advice to page out passes over these settings, which the kernel's own reclaim obeys. They cover
// all that is beneath the cgroup too: the last two with memory_recursiveprot, as under systemd.
bool is_protected(const Path& cgroup, bool is_inner) {
  const auto setting = [&](const char* file) { return read_file(cgroup / file).value_or(""); };
  const auto is_set = [&](const char* file) {
    return !setting(file).empty() && setting(file) != "0\n";
  };
  return setting("memory.swap.max") == "0\n" ||
         (is_inner && (is_set("memory.min") || is_set("memory.low")));
}

}  // namespace

// The walk comes to a parent before its children.
void CgroupRegions::find_members() {
  std::set<ino_t> unprotected;
  std::set<ino_t> open;
  (void)for_each_cgroup(cgroup_.folder(), [&, own = cgroup_.id()](const Path& each) {
    const ino_t id = id_of_cgroup(each);
    if (id == 0 || (id != own && !unprotected.contains(id_of_cgroup(each / ".."))) ||
        is_protected(each, id != own)) {
      return;
    }
    unprotected.insert(id);
    if (read_file(each / "memory.swappiness").value_or("") != "0\n") {
      open.insert(id);
    }
  });
  if (std::exchange(open_cgroups_, open) != open) {
    known_.clear();
  }
  processes_ = cgroup_.processes();
  std::ranges::sort(processes_);
  processes_.erase(std::unique(processes_.begin(), processes_.end()), processes_.end());
}

bool CgroupRegions::is_ours(uint64_t frame) const {
  return frames_.is_swappable(frame) && open_cgroups_.contains(frames_.cgroup_of(frame));
}

std::vector<RegionId> CgroupRegions::list() {
  if (const Instant now = monotonic_now(); now - members_found_at_ >= kMembersKeptFor) {
    members_found_at_ = now;
    find_members();
  }
  std::vector<RegionId> listed;
  std::map<RegionId, Known> earlier = std::exchange(known_, {});
  // Any number of processes can map a huge page at next to no cost, so only the first is listed.
  std::unordered_set<uint64_t> huge_frames;
  for (const pid_t process : processes_) {
    for (const PageTables::Slot& slot : tables_.list(Pagemap(process))) {
      const RegionId id{process, slot.start};
      auto node = earlier.extract(id);
      const bool is_judged = node && node.mapped().judged_frame == slot.huge_frame;
      if (slot.huge_frame != 0 &&
          !(huge_frames.insert(slot.huge_frame).second &&
            (is_judged ? node.mapped().is_ours : is_ours(slot.huge_frame)))) {
        continue;
      }
      listed.push_back(id);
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
    known.is_ours = is_ours(frame);
  }
  return known.is_ours ? std::optional(sample) : std::nullopt;
}

}  // namespace spillway::policy
