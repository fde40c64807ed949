#include "swap/full_cgroups.h"

#include "adviser/homecoming.h"
#include "adviser/meter.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"

namespace spillway::swap {
namespace {

// Empty unless the cgroup's pages do not fit its limit.
std::string describe_if_full(const Path& path) {
  std::error_code gone;
  const Result<Cgroup> cgroup = Cgroup::open(std::filesystem::canonical(path, gone));
  const auto meter = cgroup ? adviser::Meter::open(*cgroup) : cgroup.error();
  if (!meter) {
    return "";
  }
  const adviser::Usage usage = meter->usage();
  const std::optional<adviser::Record> record = adviser::load_record(path);
  const uint64_t limit = std::max(cgroup->limit().value_or(Cgroup::kUnlimited),
                                  record ? adviser::homecoming_limit(*record) : 0);
  if (usage.swapped == 0 || usage.needed <= limit) {
    return "";
  }
  return fmt::format(
      "the cgroup {} has {} in swap and a limit of {}: raise its {} above {}, or "
      "end its processes",
      cgroup->path().string(), format_size(usage.swapped), format_size(limit),
      cgroup->limit_file().filename().string(), format_size(usage.needed));
}

}  // namespace

Status check_pages_fit_their_cgroups() {
  std::vector<std::string> causes;
  (void)for_each_cgroup(root_of_cgroups("memory"), [&](const Path& cgroup) {
    if (std::string cause = describe_if_full(cgroup); !cause.empty()) {
      causes.push_back(std::move(cause));
    }
  });
  return causes.empty() ? Status() : failure("{}; then try again", fmt::join(causes, "; "));
}

}  // namespace spillway::swap
