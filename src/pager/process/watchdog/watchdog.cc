#include "pager/process/watchdog/watchdog.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "os/descriptors.h"
#include "os/limits.h"
#include "os/pidfd.h"
#include "os/threads.h"
#include "pager/process/watchdog/stand_in.h"

namespace spillway {

Result<std::unique_ptr<Watchdog>> Watchdog::start(const Cgroup& cgroup, const Options& options) {
  const pid_t pager = ::getpid();
  TRY_ASSIGN(Fd handle, open_pidfd(pager));
  TRY_ASSIGN(DumpStandIn dump_stand_in, DumpStandIn::create());
  TRY_ASSIGN(PagerRecord record,
             PagerRecord::create(PagerRecord::folder_beside(options.agent_socket), cgroup,
                                 options.afterwards));
  std::unique_ptr<Watchdog> watchdog(
      new Watchdog(cgroup, std::move(record), std::move(handle), std::move(dump_stand_in)));
  if (options.may_take_loans) {
    if (Result<LimitGate> gate = LimitGate::create(cgroup, watchdog->record_, pager)) {
      watchdog->gate_.emplace(*std::move(gate));
    } else {
      spdlog::warn("a limit that is written during a local loan may kill this container: {}",
                   gate.error().message);
    }
  }
  // Only the pager can open the gate of a dead watchdog, so that death resumes it if it is stopped.
  const int signal_at_exit = watchdog->gate_ ? SIGCONT : 0;
  const long process =
      ::syscall(SYS_clone, CLONE_FILES | signal_at_exit, nullptr, nullptr, nullptr, 0);
  if (process < 0) {
    return errno_failure("start the pager's watchdog");
  }
  if (process == 0) {
    watchdog->guard(pager);
  }
  watchdog->process_ = static_cast<pid_t>(process);
  return watchdog;
}

void Watchdog::guard(pid_t pager) const {
  // Whatever kills the pager by its name, group or terminal should miss the watchdog.
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  ::setsid();
  lift_descriptor_limit();  // The pager keeps a little below it.
  const DescriptorPatience patience([] {});
  ::prctl(PR_SET_NAME, "pager-watchdog");
  const sched_param lowest_real_time{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_FIFO, &lowest_real_time);

  if (gate_) {
    start_thread("limit-gate", [this] { gate_->serve(pager_handle_); }).detach();
  }
  start_thread("dump-stand-in", [this, pager] {
    dump_stand_in_.serve(cgroup_, pager, pager_handle_);
  }).detach();
  StandIn stand_in(cgroup_, record_, pager);
  stand_in.serve(pager_handle_);
  cgroup_.kill_all();
  if (record_->afterwards == Afterwards::kRestoreCgroup) {
    record_.restore(cgroup_);
  } else if (!cgroup_.remove()) {
    cgroup_.kill_all();  // The command was only just entering.
    (void)cgroup_.remove();
  }
  while (record_.kill_strays()) {
    std::this_thread::sleep_for(1ms);
  }
  record_.remove();
  spdlog::critical("the pager has died, so its container has been killed");
  ::_exit(0);
}

bool Watchdog::has_died() const {
  siginfo_t info{};
  return ::waitid(P_PID, process_, &info, WEXITED | WNOHANG | WNOWAIT | __WALL) < 0 ||
         info.si_pid != 0;
}

void Watchdog::resume_if_stopped() const {
  if (siginfo_t info{};
      ::waitid(P_PID, process_, &info, WSTOPPED | WNOHANG | __WALL) == 0 && info.si_pid != 0) {
    ::kill(process_, SIGCONT);
  }
}

Watchdog::~Watchdog() {
  if (process_ != 0) {
    for (const Instant deadline = monotonic_now() + 2 * StandIn::kTakeOverWithin;
         record_->shielded && !has_died() && monotonic_now() < deadline;) {
      std::this_thread::sleep_for(1ms);
    }
    ::kill(process_, SIGKILL);
    ::waitpid(process_, nullptr, __WALL);
    record_.thaw(cgroup_);
  }
  record_.remove();
}

}  // namespace spillway
