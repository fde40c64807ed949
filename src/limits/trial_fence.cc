#include "limits/trial_fence.h"

#include <spdlog/spdlog.h>

#include "container/cgroups/cgroup.h"
#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/hierarchy.h"
#include "os/run_to_end.h"

namespace spillway::limits {
namespace {

constexpr std::array kHostUnits = {"init.scope", "system.slice", "user.slice", "machine.slice"};

// An owner's own drop-in has a later name, and outranks it.
Path drop_in_of(const Path& unit) {
  return Path("/run/systemd/system") / (unit.string() + ".d") / "10-spillway-trial.conf";
}

bool is_in(const Path& cgroup, const Path& top) {
  return (cgroup / "").native().starts_with((top / "").native());
}

Status reload_systemd() {
  return run_to_end({"/bin/systemctl", "daemon-reload"});
}

}  // namespace

Status close_host_units() {
  TRY_ASSIGN(const Path own, Cgroup::path_of(::getpid()));
  for (const Path unit : kHostUnits) {
    if (is_in(own, root_of_cgroups("memory") / unit) && !is_unlimited_session(own)) {
      continue;
    }
    TRY(make_directories(drop_in_of(unit).parent_path()));
    TRY(write_file(
        drop_in_of(unit),
        fmt::format("[{}]\nMemorySwapMax=0\n", unit.extension() == ".scope" ? "Scope" : "Slice")));
  }
  return reload_systemd();
}

void reopen_host_units() {
  bool was_closed = false;
  for (const Path unit : kHostUnits) {
    was_closed |= ::unlink(drop_in_of(unit).c_str()) == 0;
  }
  if (const Status reloaded = was_closed ? reload_systemd() : Status(); !reloaded) {
    spdlog::warn("the host's slices stay closed to swap: {}", reloaded.error().message);
  }
}

bool is_unlimited_session(const Path& cgroup) {
  const Path sessions = root_of_cgroups("memory") / "user.slice";
  if (!is_in(cgroup, sessions)) {
    return false;
  }
  for (Path above = cgroup; above != sessions.parent_path(); above = above.parent_path()) {
    if (read_limit(above / kMemoryMax) != Cgroup::kUnlimited) {
      return false;
    }
  }
  return true;
}

}  // namespace spillway::limits
