#include "pager/guardian.h"

#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "os/pidfd.h"

namespace spillway::pager {
namespace {

[[noreturn]] void guard(const Cgroup& cgroup, const Fd& pager, Guardian::Afterwards afterwards) {
  // Whatever kills the pager by its name, group or terminal should miss the guardian.
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  ::setsid();
  ::prctl(PR_SET_NAME, "pager-guardian");

  pollfd death{pager.get(), POLLIN};
  while (::poll(&death, 1, -1) < 1) {
  }
  cgroup.kill_all();
  if (afterwards == Guardian::Afterwards::kRestoreCgroup) {
    cgroup.unthrottle();
  } else if (!cgroup.remove()) {
    cgroup.kill_all();  // The command was only just entering.
    (void)cgroup.remove();
  }
  spdlog::error("the pager has died, so its container has been killed");
  ::_exit(0);
}

}  // namespace

Result<Guardian> Guardian::start(const Cgroup& cgroup, Afterwards afterwards) {
  TRY_ASSIGN(Fd pager, open_pidfd(::getpid()));
  const long process = ::syscall(SYS_clone, CLONE_FILES, nullptr, nullptr, nullptr, 0);
  if (process < 0) {
    return errno_failure("start the pager's guardian");
  }
  if (process == 0) {
    guard(cgroup, pager, afterwards);
  }
  return Guardian(static_cast<pid_t>(process), std::move(pager));
}

Guardian::~Guardian() {
  if (process_ != 0) {
    ::kill(process_, SIGKILL);
    ::waitpid(process_, nullptr, __WALL);
  }
}

}  // namespace spillway::pager
