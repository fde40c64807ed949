#include "pager/process/watchdog/dump_stand_in.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "os/descriptors.h"
#include "os/threads.h"
#include "pager/process/dumps/dump_notices.h"

namespace spillway {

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

void DumpStandIn::serve(const Cgroup& cgroup, const Fd& pager_handle) const {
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
        start_thread("dump-hold", [this, notice, &pager_handle] {
          hold(notice->thread, notice->process, pager_handle);
        }).detach();
      }
    }
  }
}

void DumpStandIn::hold(pid_t thread, pid_t process, const Fd& pager_handle) const {
  const auto dump = seize_dying_thread(thread) ? await_dump(thread, process) : std::nullopt;
  if (!dump) {
    return;
  }
  const Fd released(despite_shortage([] { return ::eventfd(0, EFD_CLOEXEC); }));
  const Held held{*dump, released.get()};
  if (released &&
      ::send(watchdog_end_.get(), &held, sizeof held, MSG_NOSIGNAL | MSG_DONTWAIT) > 0) {
    std::array waits = {pollfd{released.get(), POLLIN}, pollfd{watchdog_end_.get(), 0},
                        pollfd{pager_handle.get(), POLLIN}};
    while (::poll(waits.data(), waits.size(), -1) <= 0) {
    }
  }
}

}  // namespace spillway
