#include "pager/process/helper/call_listener.h"

#include <linux/seccomp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "os/descriptors.h"
#include "os/threads.h"

namespace spillway {

CallListener::CallListener(Fd listener, Handler handler)
    : listener_(std::move(listener)),
      closing_(static_cast<int>(despite_shortage([] { return ::eventfd(0, EFD_CLOEXEC); }))),
      handler_(std::move(handler)) {
  thread_ = start_thread("call-listener", [this] { listen(); });
}

CallListener::~CallListener() {
  ::eventfd_write(closing_.get(), 1);
  thread_.join();
}

bool CallListener::is_waiting(const Call& call) const {
  return ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_ID_VALID, &call.id) == 0;
}

void CallListener::let_through(const Call& call) const {
  seccomp_notif_resp answer{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
}

void CallListener::refuse(const Call& call, int error) const {
  seccomp_notif_resp answer{.id = call.id, .error = -error};
  ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
}

Result<uint64_t> CallListener::hand_over(const Fd& descriptor, pid_t thread,
                                         const std::function<Result<uint64_t>()>& make_call) {
  std::unique_lock lock(mutex_);
  to_hand_over_[thread] = descriptor.get();
  lock.unlock();
  Result<uint64_t> number = make_call();
  lock.lock();
  to_hand_over_.erase(thread);
  return number;
}

Result<uint64_t> CallListener::admit(pid_t thread,
                                     const std::function<Result<uint64_t>()>& make_call) {
  std::unique_lock lock(mutex_);
  admitted_.insert(thread);
  lock.unlock();
  Result<uint64_t> result = make_call();
  lock.lock();
  admitted_.erase(thread);
  return result;
}

bool CallListener::answer_expected(const Call& call) {
  const std::lock_guard lock(mutex_);
  if (admitted_.contains(call.thread)) {
    let_through(call);
    return true;
  }
  const auto found = to_hand_over_.find(call.thread);
  if (found == to_hand_over_.end()) {
    return false;
  }
  seccomp_notif_addfd answer{.id = call.id,
                             .flags = SECCOMP_ADDFD_FLAG_SEND,
                             .srcfd = static_cast<uint32_t>(found->second)};
  if (::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_ADDFD, &answer) < 0) {
    refuse(call, errno);
  }
  return true;
}

void CallListener::listen() {
  std::array waits = {pollfd{listener_.get(), POLLIN}, pollfd{closing_.get(), POLLIN}};
  // The listener hangs up when the last process with the filter has gone.
  while ((waits[0].revents & POLLHUP) == 0 && waits[1].revents == 0) {
    seccomp_notif notice{};
    if (::poll(waits.data(), waits.size(), -1) <= 0 || (waits[0].revents & POLLIN) == 0 ||
        ::ioctl(listener_.get(), SECCOMP_IOCTL_NOTIF_RECV, &notice) < 0) {
      continue;
    }
    Call call{notice.id, static_cast<pid_t>(notice.pid), notice.data.arch, notice.data.nr, {}};
    std::ranges::copy(notice.data.args, call.arguments.begin());
    if (!answer_expected(call)) {
      handler_ ? handler_(call) : refuse(call, ENOSYS);
    }
  }
}

}  // namespace spillway
