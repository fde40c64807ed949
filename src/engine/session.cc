#include "engine/session.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <thread>

#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"
#include "limits/trial_fence.h"
#include "os/spawn.h"

namespace spillway::engine {
namespace {

// systemd moves this very process. A command line that it was given to run, it might rewrite.
Status move_to_own_scope() {
  constexpr Duration kScopePatience = 90s;
  const std::string scope = fmt::format("spillway-run-{}.scope", unique_name_of(::getpid()));
  const std::string call = fmt::format(
      "/usr/bin/busctl call org.freedesktop.systemd1 /org/freedesktop/systemd1 "
      "org.freedesktop.systemd1.Manager StartTransientUnit ssa(sv)a(sa(sv)) {} fail 4 PIDs au 1 {} "
      "Slice s spillway.slice Delegate b true CollectMode s inactive-or-failed 0",
      scope, ::getpid());
  const std::vector<std::string_view> words = split(call, ' ');
  TRY_ASSIGN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  TRY_ASSIGN(const pid_t caller, spawn_independent({words.begin(), words.end()}, nowhere));
  int status = 0;  // It stays so if our caller ignores SIGCHLD.
  ::waitpid(caller, &status, 0);
  for (const Instant deadline = monotonic_now() + kScopePatience;
       Cgroup::path_of(::getpid()).value_or(Path()).filename() != scope;
       std::this_thread::sleep_for(2ms)) {
    if (status != 0 || monotonic_now() > deadline) {
      return failure("this session may not swap, and systemd has not started {} for the job",
                     scope);
    }
  }
  return {};
}

}  // namespace

Result<bool> leave_closed_session() {
  if (read_setting(root_of_cgroups("memory") / "user.slice" / kSwapMax) != "0" ||
      !limits::is_unlimited_session(Cgroup::path_of(::getpid()).value_or(Path()))) {
    return false;
  }
  TRY(move_to_own_scope());
  return true;
}

}  // namespace spillway::engine
