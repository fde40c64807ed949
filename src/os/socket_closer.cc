#include "os/socket_closer.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "os/threads.h"

namespace spillway {
namespace {

constexpr size_t kMostSocketsWaiting = 64;
constexpr Duration kCloseRetryInterval = 10ms;

}  // namespace

Fd close_without_waiting(const std::function<void()>& close) {
  constexpr int kPidfdOfThread = O_EXCL;
  std::promise<pid_t> holding;
  std::promise<void> closed;
  std::future<pid_t> holder = holding.get_future();
  Fd thread;
  try {
    const SignalsBlocked blocked;
    std::thread([holding = std::move(holding), closed = closed.get_future()]() mutable {
      ::unshare(CLONE_FILES);
      holding.set_value(::gettid());
      closed.wait();
    }).detach();
    thread.reset(static_cast<int>(::syscall(SYS_pidfd_open, holder.get(), kPidfdOfThread)));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread to close a socket: {}", error.what());
  }
  close();
  closed.set_value();
  return thread;
}

SocketCloser::SocketCloser(Clock& clock, std::function<void(bool)> on_change)
    : clock_(clock),
      on_change_(std::move(on_change)),
      retry_(clock.new_timer([this] { close_waiting(); })) {}

SocketCloser::~SocketCloser() {
  if (!waiting_.empty()) {
    close_without_waiting([this] { waiting_.clear(); });
  }
}

void SocketCloser::close(Fd socket) {
  ::shutdown(socket.get(), SHUT_RDWR);
  waiting_.push_back(std::move(socket));
  close_waiting();
}

void SocketCloser::close_waiting() {
  if (pollfd exited{thread_.get(), POLLIN}; thread_ && ::poll(&exited, 1, 0) <= 0) {
    retry_->set_no_later_than(clock_.now() + kCloseRetryInterval);
  } else if (!waiting_.empty()) {
    thread_ = close_without_waiting([this] { waiting_.clear(); });
  }
  const bool is_behind = waiting_.size() >= kMostSocketsWaiting;
  if (std::exchange(is_behind_, is_behind) != is_behind) {
    on_change_(is_behind);
  }
}

}  // namespace spillway
