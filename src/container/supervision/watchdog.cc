#include "container/supervision/watchdog.h"

#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "container/procfs.h"
#include "os/descriptors.h"
#include "os/limits.h"
#include "os/pidfd.h"

namespace spillway {
namespace {

constexpr int kResumeCheckMilliseconds = 10;

bool is_stopped(pid_t process) {
  const auto stat = thread_stat(process);
  return stat && (stat->state == 'T' || stat->state == 't');
}

// Returns when the pager has died.
void stand_in_while_stopped(const Cgroup& cgroup, const Watchdog::Watched& pager) {
  auto events = cgroup.open_events();
  const Fd throttling = events ? *std::move(events) : Fd();
  std::array waits = {pollfd{pager.handle.get(), POLLIN}, pollfd{throttling.get(), POLLPRI}};
  for (bool frozen = false; waits[0].revents == 0;) {
    if (char first = 0; waits[1].revents != 0 && ::pread(throttling.get(), &first, 1, 0) < 0) {
      waits[1].fd = -1;  // The cgroup has been removed.
    }
    const bool wanted = (frozen || waits[1].revents != 0) && is_stopped(pager.process);
    if (wanted && !frozen && !cgroup.is_frozen()) {
      ::eventfd_write(pager.frozen.get(), 1);
      frozen = static_cast<bool>(cgroup.set_frozen(true));
    } else if (eventfd_t count = 0; frozen && !wanted && cgroup.set_frozen(false)) {
      ::eventfd_read(pager.frozen.get(), &count);
      frozen = false;
    }
    ::poll(waits.data(), waits.size(), frozen ? kResumeCheckMilliseconds : -1);
  }
}

void thaw_if_left_frozen(const Cgroup& cgroup, const Watchdog::Watched& pager) {
  if (eventfd_t count = 0; ::eventfd_read(pager.frozen.get(), &count) == 0) {
    (void)cgroup.set_frozen(false);
  }
}

void kill_strays(const Watchdog::Watched& pager) {
  uint64_t ring = 0;
  for (bool found = ::pread(pager.ring.get(), &ring, sizeof ring, 0) > 0;
       std::exchange(found, false); std::this_thread::sleep_for(1ms)) {
    for (const pid_t process : FdKeepAlive::holders_of(ring)) {
      found |= ::kill(process, SIGKILL) == 0;
    }
  }
}

[[noreturn]] void guard(const Cgroup& cgroup, const Watchdog::Watched& pager,
                        Watchdog::Afterwards afterwards) {
  // Whatever kills the pager by its name, group or terminal should miss the watchdog.
  sigset_t all;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, nullptr);
  ::setsid();
  raise_descriptor_limit();  // The pager keeps a little below it.
  const DescriptorPatience patience([] {});
  ::prctl(PR_SET_NAME, "pager-watchdog");
  const sched_param lowest_real_time{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_FIFO, &lowest_real_time);

  stand_in_while_stopped(cgroup, pager);
  cgroup.kill_all();
  thaw_if_left_frozen(cgroup, pager);
  if (afterwards == Watchdog::Afterwards::kRestoreCgroup) {
    cgroup.unthrottle();
    if (uint64_t limit = 0; ::pread(pager.limit.get(), &limit, sizeof limit, 0) > 0) {
      (void)cgroup.set_limit(limit);
    }
  } else if (!cgroup.remove()) {
    cgroup.kill_all();  // The command was only just entering.
    (void)cgroup.remove();
  }
  kill_strays(pager);
  spdlog::critical("the pager has died, so its container has been killed");
  ::_exit(0);
}

}  // namespace

Result<Watchdog> Watchdog::start(const Cgroup& cgroup, Afterwards afterwards) {
  TRY_ASSIGN(Fd handle, open_pidfd(::getpid()));
  Watched pager{::getpid(), std::move(handle), Fd(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
                Fd(::memfd_create("limit", MFD_CLOEXEC)), Fd(::memfd_create("ring", MFD_CLOEXEC))};
  const long process = ::syscall(SYS_clone, CLONE_FILES, nullptr, nullptr, nullptr, 0);
  if (process < 0) {
    return errno_failure("start the pager's watchdog");
  }
  if (process == 0) {
    guard(cgroup, pager, afterwards);
  }
  return Watchdog(cgroup, static_cast<pid_t>(process), std::move(pager));
}

void Watchdog::restore_limit_to(uint64_t bytes) const {
  (void)!::pwrite(pager_.limit.get(), &bytes, sizeof bytes, 0);
}

void Watchdog::kill_holders_of(const FdKeepAlive& keep_alive) const {
  const uint64_t id = keep_alive.id();
  (void)!::pwrite(pager_.ring.get(), &id, sizeof id, 0);
}

Watchdog::~Watchdog() {
  if (process_ != 0) {
    ::kill(process_, SIGKILL);
    ::waitpid(process_, nullptr, __WALL);
    thaw_if_left_frozen(cgroup_, pager_);
  }
}

}  // namespace spillway
