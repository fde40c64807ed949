#pragma once

#include <map>
#include <set>

#include "container/cgroups/cgroup.h"
#include "policy/eviction/page_tables.h"
#include "policy/eviction/planner.h"
#include "policy/frames.h"

namespace spillway::policy {

// The regions of a real container. It leaves out cached files, memory that is charged to anyone
// else, and that of inner cgroups whose owners protect it from reclaim. The container is charged
// for a page table or a huge page of each region that is listed, which bounds the records that are
// kept of them. No call waits for swap.
class CgroupRegions : public RegionSource {
 public:
  CgroupRegions(const Cgroup& cgroup, PageTables& tables, const Frames& frames)
      : cgroup_(cgroup), tables_(tables), frames_(frames) {}

  std::vector<RegionId> list() override;
  std::optional<RegionSample> sample(RegionId id) override;

 private:
  struct Known {
    PageTables::Slot slot;
    uint64_t judged_frame = 0;  // The page by which the whole region was last judged.
    bool is_ours = true;
  };

  void find_members();
  bool is_ours(uint64_t frame) const;

  const Cgroup& cgroup_;
  PageTables& tables_;
  const Frames& frames_;
  std::set<ino_t> open_cgroups_;
  std::vector<pid_t> processes_;
  Instant members_found_at_{};
  std::map<RegionId, Known> known_;
};

}  // namespace spillway::policy
