#include "limits/opt_in.h"

#include "container/cgroups/cgroup_files.h"
#include "limits/fit.h"
#include "limits/holds.h"
#include "limits/meter.h"
#include "limits/version1.h"

namespace spillway::limits {
namespace {

using Writes = std::vector<std::pair<const char*, std::string>>;  // In their order.

Writes writes_on_version1(uint64_t memory_and_swap) {
  return {{kMemoryAndSwapLimit, format_limit(memory_and_swap)},
          {kSwappiness, kSwappinessWhileItFits},
          {kOomControl, "1"}};
}

// A cgroup that has used half of its allowance gives up the slots of the pages that come back, and
// has to write them again. So a job gets twice what it can use.
Writes writes_for_job(int cgroup_version, const Label& job) {
  const uint64_t stop = stop_of_job(cgroup_version, job);
  if (cgroup_version == 1) {
    return writes_on_version1(stop);
  }
  return {{kMemoryHigh, format_limit(just_under(job.resident))},
          {kMemoryMax, format_limit(stop)},
          {kSwapMax, format_limit(job.total != 0 ? 2 * stop : Cgroup::kUnlimited)}};
}

Writes writes_for_container(const Cgroup& cgroup, std::optional<uint64_t> allowance) {
  if (cgroup.version() == 1) {
    return writes_on_version1(allowance ? cgroup.limit().value_or(0) + *allowance
                                        : read_limit(cgroup.folder() / kMemoryAndSwapLimit));
  }
  return allowance ? Writes{{kSwapMax, format_limit(*allowance)}} : Writes();
}

}  // namespace

Status check_swap_is_allowed_above(const Path& cgroup) {
  for (Path above = cgroup.parent_path(); true; above = above.parent_path()) {
    const std::string allowance = read_setting(above / kSwapMax);
    if (allowance == "0") {
      return failure(
          "{} forbids swap to all beneath it; raise its {} (systemd's MemorySwapMax=), or start "
          "elsewhere, as with `systemd-run --scope --slice spillway.slice -p Delegate=yes`",
          above.string(), kSwapMax);
    }
    if (allowance.empty()) {
      return {};
    }
  }
}

Status opt_in(const Cgroup& cgroup, Label label, std::optional<uint64_t> allowance) {
  const Path& folder = cgroup.folder();
  const Writes writes = label.is_job() ? writes_for_job(cgroup.version(), label)
                                       : writes_for_container(cgroup, allowance);
  for (const auto& [file, value] : writes) {
    label.original.try_emplace(file, read_setting(folder / file));
  }
  if (cgroup.version() == 2 && label.resident != 0) {
    drop_margin(folder);
    label.original.try_emplace(kMemoryHigh, read_setting(folder / kMemoryHigh));
  }
  TRY(write_label(folder, label));
  for (const auto& [file, value] : writes) {
    TRY(write_file(folder / file, value));
  }
  return {};
}

Status opt_out(const Cgroup& cgroup) {
  const Path& folder = cgroup.folder();
  const std::optional<Label> label = read_label(folder);
  if (!label) {
    return {};
  }
  TRY(check_pages_fit_own_limit(cgroup));
  drop_margin(folder);
  for (const auto& [file, value] : label->original) {
    (void)write_file(folder / file, value);
  }
  if (cgroup.version() == 1) {
    update_nested_cgroups(cgroup, *label);
  }
  remove_label(folder);
  return {};
}

}  // namespace spillway::limits
