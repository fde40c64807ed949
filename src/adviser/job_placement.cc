#include "adviser/job_placement.h"

#include "adviser/fence.h"
#include "adviser/record.h"
#include "adviser/settings.h"
#include "container/cgroups/hierarchy.h"

namespace spillway::adviser {
namespace {

bool is_top(const Path& cgroup) {
  std::error_code gone;
  return std::filesystem::equivalent(cgroup, root_of_cgroups("memory"), gone);
}

bool has_several_processes(const Path& path) {
  const Result<Cgroup> cgroup = Cgroup::open(path);
  return cgroup && cgroup->processes().size() > 1;
}

bool holds_only_this_process(const Path& cgroup) {
  return read_file(cgroup / "cgroup.procs").value_or("") == fmt::format("{}\n", ::getpid());
}

// No cgroup beside it can be given those.
bool has_processors_to_itself(const Path& cgroup) {
  const std::string partition = read_setting(cgroup / "cpuset.cpus.partition");
  return partition == "root" || partition == "isolated";
}

bool is_part_of_a_container(Path cgroup) {
  for (; cgroup.has_relative_path(); cgroup = cgroup.parent_path()) {
    if (load_either_record(cgroup)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<Delegation> place_job(const Path& own_cgroup) {
  const Path origin = Delegation::origin_of(own_cgroup);
  // Version 1 has no such file. A ban is reported when the job is admitted.
  const std::string swap_limit = owners_swap_limit(origin);
  if (is_top(origin) || swap_limit.empty() || swap_limit == "0" ||
      holds_only_this_process(origin) || has_processors_to_itself(origin) ||
      is_part_of_a_container(origin)) {
    return Delegation::inside(own_cgroup);
  }
  TRY_ASSIGN(Delegation delegation, Delegation::beside(own_cgroup));
  TRY(write_file(delegation.parent() / kSwapMax, swap_limit));
  return delegation;
}

Status check_placement(const Path& job) {
  const Path parent = job.parent_path();
  if (!has_several_processes(Delegation::leaf_of(parent)) || is_top(parent) ||
      owners_swap_limit(parent) == "0" || is_part_of_a_container(parent)) {
    return {};
  }
  return failure(
      "the other processes of {} would be paged too; call `run` from a cgroup of its own, or have "
      "that whole cgroup paged",
      parent.string());
}

}  // namespace spillway::adviser
