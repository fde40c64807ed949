#include "doctor/container.h"

#include "adviser/record.h"
#include "base/text.h"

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
  return {good(fmt::format("it uses {} of its limit of {}, and is {}", format_size(cgroup->usage()),
                           format_size(*limit),
                           adviser::has_record(cgroup->path()) ? "opted in" : "not opted in yet"))};
}

}  // namespace spillway::doctor
