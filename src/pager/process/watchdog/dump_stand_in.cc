#include "pager/process/watchdog/dump_stand_in.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "container/procfs.h"
#include "container/ptrace_calls.h"
#include "os/descriptors.h"
#include "os/pidfd.h"
#include "os/threads.h"
#include "pager/process/dumps/dump_notices.h"

namespace spillway {
namespace {

constexpr Duration kPauseBetweenSeizures = 200us;

bool is_in_a_stop_of(pid_t pager, pid_t thread) {
  const auto tracer = static_cast<pid_t>(status_number(thread, "TracerPid"));
  return tracer != 0 && ::tgkill(pager, tracer, 0) == 0 && !has_exited(thread) &&
         !read_file(proc_path(tracer, "comm")).value_or("").starts_with(kDumpHolder);
}

// A thread has one tracer, and a stop does not hold its exit. Only the pager can end that stop, so
// it must run, and soon.
bool seize_despite_stop(pid_t thread, pid_t pager, const Fd& pager_handle) {
  while (!seize_dying_thread(thread)) {
    if (!is_in_a_stop_of(pager, thread)) {
      return seize_dying_thread(thread);
    }
    if (thread_stat(pager).value_or(TaskStat{}).state == 'T') {
      (void)resume(pager_handle);
    }
    std::this_thread::sleep_for(kPauseBetweenSeizures);
  }
  return true;
}

}  // namespace

Result<DumpStandIn> DumpStandIn::create() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) < 0) {
    return errno_failure("make a socket for the pager's watchdog");
  }
  return DumpStandIn(Fd(ends[0]), Fd(ends[1]));
}

void DumpStandIn::begin() const {
  ::send(pager_end_.get(), "", 1, MSG_NOSIGNAL);
}

std::optional<DumpStandIn::Held> DumpStandIn::take() const {
  Held held;
  return ::recv(pager_end_.get(), &held, sizeof held, MSG_DONTWAIT) == sizeof held
             ? std::optional(held)
             : std::nullopt;
}

void DumpStandIn::release(const Held& held) {
  ::eventfd_write(held.released, 1);
}

void DumpStandIn::end() const {
  ::shutdown(pager_end_.get(), SHUT_RDWR);
}

void DumpStandIn::serve(const Cgroup& cgroup, pid_t pager, const Fd& pager_handle) const {
  if (char begun = 0; ::recv(watchdog_end_.get(), &begun, 1, 0) <= 0) {
    return;
  }
  const Result<DumpNotices> notices = DumpNotices::subscribe();
  if (!notices) {
    return;  // The pager has said why.
  }
  std::array waits = {pollfd{watchdog_end_.get(), 0}, pollfd{notices->fd().get(), POLLIN}};
  while (waits[0].revents == 0) {
    ::poll(waits.data(), waits.size(), -1);
    while (const auto notice = notices->read()) {
      if (notice->kind == DumpNotices::Notice::kAboutToDump &&
          std::ranges::count(cgroup.processes(), notice->process) > 0) {
        start_thread("dump-hold", [this, notice, pager, &pager_handle] {
          if (const auto dump = seize_despite_stop(notice->thread, pager, pager_handle)
                                    ? await_dump(notice->thread, notice->process)
                                    : std::nullopt) {
            hold(*dump, pager_handle);
          }
        }).detach();
      }
    }
  }
}

void DumpStandIn::hold(const HeldDump& dump, const Fd& pager_handle) const {
  const Fd released(despite_shortage([] { return ::eventfd(0, EFD_CLOEXEC); }));
  const Held held{dump, released.get()};
  if (released &&
      ::send(watchdog_end_.get(), &held, sizeof held, MSG_NOSIGNAL | MSG_DONTWAIT) > 0) {
    std::array waits = {pollfd{released.get(), POLLIN}, pollfd{watchdog_end_.get(), 0},
                        pollfd{pager_handle.get(), POLLIN}};
    while (::poll(waits.data(), waits.size(), -1) <= 0) {
    }
  }
}

}  // namespace spillway
