#include "adviser/pod_limit.h"

#include <sys/xattr.h>

#include "adviser/settings.h"

namespace spillway::adviser {
namespace {

constexpr const char* kPodAttribute = "trusted.spillway.pod";
// A pod is never given no limit at all, which could not be told from its owner's lifting it.
constexpr uint64_t kHighestPodLimit = Cgroup::kUnlimited - kPageSize;

// The attribute's value. The members mean what those of a Record do.
struct PodLimits {
  uint64_t configured = 0;
  uint64_t imposed = 0;
  uint64_t imposed_before = 0;
};

uint64_t room_for_totals(const Path& pod) {
  uint64_t room = 0;
  for (const Path& member : list_folder(pod).value_or({})) {
    if (const std::optional<Record> record = load_either_record(member)) {
      const uint64_t limit = record->configured;
      room += minus_or_zero(killing_limit_for(limit, record->sizes.total_for(limit)), limit);
    }
  }
  return room;
}

}  // namespace

void fit_pod_limit(const Path& pod) {
  const Result<Cgroup> cgroup = Cgroup::open(pod);
  const std::optional<uint64_t> limit = cgroup ? cgroup->limit() : std::nullopt;
  if (!limit) {
    return;
  }
  PodLimits kept;
  ::getxattr(pod.c_str(), kPodAttribute, &kept, sizeof kept);
  const bool is_ours = *limit == kept.imposed || *limit == kept.imposed_before;
  const uint64_t configured = is_ours ? kept.configured : *limit;
  const uint64_t raised = std::min(configured + room_for_totals(pod), kHighestPodLimit);
  const PodLimits wanted{configured, raised, *limit};
  if (wanted.imposed != *limit &&
      ::setxattr(pod.c_str(), kPodAttribute, &wanted, sizeof wanted, 0) == 0 &&
      (wanted.imposed > *limit ||
       cgroup->usage() < wanted.imposed)) {  // Or it could wait, or kill.
    (void)cgroup->set_limit(wanted.imposed);
  }
}

}  // namespace spillway::adviser
