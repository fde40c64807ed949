#include "adviser/pod_limit.h"

#include <sys/xattr.h>

#include "adviser/homecoming.h"
#include "adviser/settings.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"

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

uint64_t limit_or_zero(const Path& path) {
  const Result<Cgroup> cgroup = Cgroup::open(path);
  return cgroup ? cgroup->limit().value_or(0) : 0;
}

// While its pages come home, that is: with no total, they can be any number.
bool lifts_its_pods_limit(const Record& record) {
  return !record.pod.empty() && total_limit(record) == Cgroup::kUnlimited;
}

uint64_t room_for_totals(const Path& pod) {
  uint64_t room = 0;
  for (const Path& member : list_folder(pod).value_or({})) {
    if (const std::optional<Record> record = load_either_record(member)) {
      if (lifts_its_pods_limit(*record) && limit_or_zero(member) == homecoming_limit(*record)) {
        return Cgroup::kUnlimited;
      }
      const uint64_t limit = record->configured;
      room += minus_or_zero(killing_limit_for(limit, record->sizes.total_for(limit)), limit);
    }
  }
  return room;
}

PodLimits kept_limits(const Path& pod) {
  PodLimits kept;
  ::getxattr(pod.c_str(), kPodAttribute, &kept, sizeof kept);
  return kept;
}

bool is_raised(const Path& pod) {
  const uint64_t limit = limit_or_zero(pod);
  const PodLimits kept = kept_limits(pod);
  return limit > kept.configured && (limit == kept.imposed || limit == kept.imposed_before);
}

// `spillway swap off` leaves containers running with raised limits, and their pods need the room.
bool is_abandoned(const Path& pod) {
  uint64_t limits = 0;
  for (const Path& member : list_folder(pod).value_or({})) {
    if (has_record(member)) {
      return false;
    }
    limits += limit_or_zero(member);
  }
  return limits <= kept_limits(pod).configured;
}

}  // namespace

void fit_pod_limit(const Path& pod) {
  const Result<Cgroup> cgroup = Cgroup::open(pod);
  const std::optional<uint64_t> limit = cgroup ? cgroup->limit() : std::nullopt;
  if (!limit) {
    return;
  }
  const PodLimits kept = kept_limits(pod);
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

std::optional<uint64_t> own_limit_of_raised_pod(const Path& pod) {
  return is_raised(pod) ? std::optional(kept_limits(pod).configured) : std::nullopt;
}

bool is_lifted_for_a_homecoming(const Path& cgroup) {
  return std::ranges::any_of(list_folder(cgroup).value_or({}), [](const Path& member) {
    const std::optional<Record> record = load_record(member);
    return record && lifts_its_pods_limit(*record);
  });
}

void RaisedPods::find_all() {
  (void)for_each_cgroup(root_of_cgroups("memory"), [this](const Path& pod) {
    if (std::error_code gone; kept_limits(pod).configured != 0) {
      add(std::filesystem::canonical(pod, gone));
    }
  });
}

void RaisedPods::refit() {
  std::erase_if(pods_, std::not_fn(is_raised));
  for (const Path& pod : pods_) {
    if (is_abandoned(pod)) {
      fit_pod_limit(pod);
    }
  }
}

}  // namespace spillway::adviser
