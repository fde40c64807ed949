#include "doctor/container.h"

#include "base/text.h"
#include "container/cgroups/cgroup_files.h"
#include "limits/opt_in.h"

namespace spillway::doctor {

Findings check_container(const Path& path) {
  const Result<Cgroup> cgroup = Cgroup::open(path);
  if (!cgroup) {
    return {failed(cgroup.error().message,
                   "name a directory under /sys/fs/cgroup, or on version 1 under its memory/; "
                   "/proc/PID/cgroup gives the rest of the path")};
  }
  const std::optional<uint64_t> limit = cgroup->limit();
  if (!limit) {
    return {failed("it has no memory limit, and a container is paged only at its limit",
                   "set one, as with `docker update --memory`")};
  }
  if (const Status allowed = limits::check_swap_is_allowed_above(path); !allowed) {
    return {failed(allowed.error().message, "")};
  }
  const uint64_t allowance = read_limit(path / kSwapMax);
  const bool has_processes = !cgroup->processes().empty();
  const bool is_opted_in =
      limits::read_label(path) || (cgroup->version() == 2 && allowance != 0 &&
                                   (allowance < Cgroup::kUnlimited || has_processes));
  return {good(fmt::format("it uses {} of its limit of {}, and is {}", format_size(cgroup->usage()),
                           format_size(*limit), is_opted_in ? "opted in" : "not opted in yet"))};
}

}  // namespace spillway::doctor
