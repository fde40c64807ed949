#include "os/watcher.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "os/folder_lock.h"
#include "os/log.h"
#include "os/pidfd.h"
#include "os/service_manager.h"
#include "os/signal_watch.h"
#include "os/swap_safety.h"

namespace spillway {
namespace {

constexpr std::initializer_list<int> kPassedOn = {SIGINT, SIGTERM, SIGHUP, SIGUSR2};
// A killed child keeps its descriptors until it has freed its memory.
constexpr Duration kPredecessorPatience = 1min;
constexpr Duration kStatusPatience = 500ms;
constexpr char kReady = 'r';
constexpr char kSuccess = 's';

Result<int> watch(pid_t child, const Fd& from_child) {
  (void)lock_all_memory();
  TRY_ASSIGN(const Fd process, open_pidfd(child));
  TRY_ASSIGN(const auto loop, EventLoop::create());
  TRY_ASSIGN(const auto signals, SignalWatch::start(*loop, kPassedOn, [&](int signal) {
               (void)send_signal(process, signal);
             }));
  bool is_open = true;
  bool has_succeeded = false;
  TRY_ASSIGN(const auto pipe, loop->watch(from_child.get(), EPOLLIN, [&](uint32_t) {
    char news = 0;
    is_open = ::read(from_child.get(), &news, 1) != 0;
    has_succeeded |= news == kSuccess;
    if (news == kReady) {
      notify_ready();
    }
  }));
  while (is_open) {
    loop->turn(Duration::max());
  }
  int status = 0;
  const bool is_reaped =
      await_exit(process, kStatusPatience) && ::waitpid(child, &status, WNOHANG) == child;
  if (!is_reaped && has_succeeded) {
    return 0;
  }
  if (!is_reaped) {
    return failure("process {} has ended, but for threads that are busy in the kernel", child);
  }
  if (WIFSIGNALED(status)) {
    return failure("process {} was killed by signal {}", child, WTERMSIG(status));
  }
  return WEXITSTATUS(status);
}

}  // namespace

Result<Watcher> Watcher::start(const Path& folder) {
  TRY_ASSIGN(Fd lock, lock_folder(folder, kPredecessorPatience));
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) < 0) {
    return errno_failure("make a pipe");
  }
  const Fd from_child(ends[0]);
  Fd to_watcher(ends[1]);
  sigset_t blocked;
  sigemptyset(&blocked);
  for (const int signal : kPassedOn) {
    sigaddset(&blocked, signal);
  }
  ::pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) {
    return errno_failure("start a process");
  }
  if (child > 0) {
    lock.reset();
    to_watcher.reset();
    const Result<int> status = watch(child, from_child);
    if (!status) {
      spdlog::error("{}", status.error().message);
    }
    finish_logging();
    ::_exit(status.value_or(1));
  }
  take_over_log();
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent) {
    return failure("the watcher has died");
  }
  lock.release();
  return Watcher(to_watcher.release());
}

void Watcher::notify_ready() const {
  (void)!::write(pipe_, &kReady, 1);
}

void Watcher::notify_success() const {
  (void)!::write(pipe_, &kSuccess, 1);
}

}  // namespace spillway
