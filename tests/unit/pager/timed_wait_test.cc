#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "container/procfs.h"
#include "pager/process/tracing/traced_threads.h"

namespace spillway {
namespace {

constexpr int kTimeoutSeconds = 2;
constexpr Duration kTimeout = kTimeoutSeconds * 1s;

// Each makes a call that has the timeout, and says whether that got a byte that was sent to the
// socket, or SIGUSR1.
struct Wait {
  const char* name;
  long call;
  bool (*gets_it)(int socket);
};

constexpr std::array kWaits = {Wait{"recv", SYS_recvfrom,
                                    [](int socket) {
                                      char byte = 0;
                                      return ::recv(socket, &byte, 1, 0) == 1;
                                    }},
                               Wait{"recv of the second of two bytes", SYS_recvfrom,
                                    [](int socket) {
                                      std::array<char, 2> bytes{};
                                      return ::recv(socket, bytes.data(), bytes.size(),
                                                    MSG_WAITALL) == 2;
                                    }},
                               Wait{"splice", SYS_splice,
                                    [](int socket) {
                                      std::array<int, 2> ends{};
                                      return ::pipe(ends.data()) == 0 &&
                                             ::splice(socket, nullptr, ends[1], nullptr, 1, 0) == 1;
                                    }},
                               Wait{"epoll_wait", SYS_epoll_wait,
                                    [](int socket) {
                                      const int poller = ::epoll_create1(0);
                                      epoll_event event{EPOLLIN};
                                      ::epoll_ctl(poller, EPOLL_CTL_ADD, socket, &event);
                                      return ::epoll_wait(poller, &event, 1, kTimeout / 1ms) == 1;
                                    }},
                               Wait{"sigtimedwait", SYS_rt_sigtimedwait, [](int) {
                                      sigset_t blocked;
                                      ::sigprocmask(SIG_BLOCK, nullptr, &blocked);
                                      const timespec timeout{kTimeoutSeconds};
                                      return ::sigtimedwait(&blocked, nullptr, &timeout) == SIGUSR1;
                                    }}};

// A child in one of those.
class Waiter {
 public:
  explicit Waiter(const Wait& wait) : call_(wait.call) {
    std::array<int, 2> ends{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
    socket_.reset(ends[0]);
    const Fd theirs(ends[1]);
    const timeval timeout{kTimeoutSeconds};
    ::setsockopt(theirs.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
    if (&wait == &kWaits[1]) {
      ::send(socket_.get(), "", 1, 0);
    }
    id_ = ::fork();
    if (id_ == 0) {
      sigset_t blocked;
      ::sigemptyset(&blocked);
      ::sigaddset(&blocked, SIGUSR1);
      ::sigprocmask(SIG_SETMASK, &blocked, nullptr);
      ::_exit(wait.gets_it(theirs.get()) ? 0 : 1);
    }
    threads_.emplace(id_);
  }

  // These return at once if it has ended.
  void stop() {
    (void)threads_->interrupt_all(/*spared=*/0);
    for (; !threads_->empty() && !threads_->is_stopped(id_); std::this_thread::sleep_for(1ms)) {
      threads_->collect();
    }
  }
  void run_until_it_waits() {
    const auto waits = [this] {
      return thread_stat(id_)->state == 'S' &&
             sleeping_call(id_).value_or(SleepingCall()).number == call_;
    };
    while (!thread_stat(id_)->exited() && !waits()) {
      threads_->release();
      std::this_thread::sleep_for(1ms);
      threads_->collect();
    }
  }

  void give_it_what_it_waits_for() const {
    ::send(socket_.get(), "", 1, MSG_NOSIGNAL);
    ::kill(id_, SIGUSR1);
  }
  bool finish() {
    for (; !threads_->empty(); std::this_thread::sleep_for(1ms)) {
      threads_->collect();
      threads_->release();
    }
    int status = 0;
    return ::waitpid(id_, &status, 0) == id_ && status == 0;
  }

 private:
  long call_;
  Fd socket_;
  pid_t id_;
  std::optional<TracedThreads> threads_;
};

// The second stop begins within the timeout, and ends after it.
void wait_through_two_stops(const Wait& wait, bool is_given) {
  const Instant began = monotonic_now();
  Waiter waiter(wait);
  for (int stops = 0; stops < 2; ++stops) {
    waiter.run_until_it_waits();
    waiter.stop();
  }
  if (is_given) {
    waiter.give_it_what_it_waits_for();
  }
  const bool was_in_time = monotonic_now() - began < kTimeout;
  std::this_thread::sleep_for(kTimeout + 10ms);
  const bool got_it = waiter.finish();
  EXPECT_TRUE(got_it == is_given || !was_in_time)
      << wait.name << (got_it ? " went on" : " timed out");
}

TEST(TimedWait, TimesOutOnlyIfNothingHasComeDuringAStop) {
  std::vector<std::jthread> tracers;
  for (const Wait& wait : kWaits) {
    for (const bool is_given : {false, true}) {
      tracers.emplace_back(wait_through_two_stops, std::cref(wait), is_given);
    }
  }
}

}  // namespace
}  // namespace spillway
