#include "swap/full_cgroups.h"

#include "adviser/homecoming.h"
#include "adviser/meter.h"
#include "adviser/pod_limit.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"

namespace spillway::swap {
namespace {

enum class Limits : uint8_t { kPresent, kRaised };

// Empty unless the cgroup's pages do not fit its limit.
std::string describe_if_full(const Path& path, Limits limits, uint64_t returning_bytes) {
  std::error_code gone;
  const Result<Cgroup> cgroup = Cgroup::open(std::filesystem::canonical(path, gone));
  const auto meter = cgroup ? adviser::Meter::open(*cgroup) : cgroup.error();
  if (!meter) {
    return "";
  }
  const adviser::Usage usage = meter->usage();
  const std::optional<adviser::Record> record =
      limits == Limits::kRaised ? adviser::load_record(path) : std::nullopt;
  const uint64_t limit = std::max(cgroup->limit().value_or(Cgroup::kUnlimited),
                                  record ? adviser::homecoming_limit(*record) : 0);
  if (usage.swapped == 0 || usage.needed <= limit + minus_or_zero(usage.swapped, returning_bytes) ||
      (limits == Limits::kRaised && adviser::is_lifted_for_a_homecoming(path))) {
    return "";
  }
  return fmt::format(
      "the cgroup {} has {} in swap and a limit of {}: raise its {} above {}, or "
      "end its processes",
      cgroup->path().string(), format_size(usage.swapped), format_size(limit),
      cgroup->limit_file().filename().string(), format_size(usage.needed));
}

Status check_pages_fit(Limits limits, uint64_t returning_bytes) {
  std::vector<std::string> causes;
  (void)for_each_cgroup(root_of_cgroups("memory"), [&](const Path& cgroup) {
    if (std::string cause = describe_if_full(cgroup, limits, returning_bytes); !cause.empty()) {
      causes.push_back(std::move(cause));
    }
  });
  return causes.empty() ? Status() : failure("{}; then try again", fmt::join(causes, "; "));
}

}  // namespace

Status check_pages_fit_their_cgroups() {
  return check_pages_fit(Limits::kRaised, UINT64_MAX);
}

Status check_pages_fit_present_limits(uint64_t returning_bytes) {
  return check_pages_fit(Limits::kPresent, returning_bytes);
}

}  // namespace spillway::swap
