#include "container/supervision/job.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <functional>

#include "base/clock.h"
#include "container/cgroups/shown_limit.h"
#include "os/pidfd.h"
#include "os/spawn.h"

namespace spillway {
namespace {

// All but those that are about this process itself, and those of job control.
sigset_t signals_to_pass_on() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int own :
       {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGCHLD, SIGTSTP, SIGTTIN, SIGTTOU}) {
    sigdelset(&signals, own);
  }
  return signals;
}

// For a signal from the kernel. An alarm was inherited, and a terminal's hangup goes to the leader
// of the session alone. Whatever else the terminal sends, the command has had already.
bool is_meant_for_the_command(int signal) {
  return signal == SIGALRM ||
         ((signal == SIGHUP || signal == SIGCONT) && ::getsid(0) == ::getpid());
}

[[noreturn]] void become(const std::vector<std::string>& command, const Fd& entrance, const Fd& go,
                         const sigset_t& mask, const std::function<Status()>& prepare) {
  const std::vector<char*> argv = to_argv(command);
  const bool entered = ::write(entrance.get(), "0", 1) == 1;
  if (const Status prepared = entered ? prepare() : Status(); !prepared) {
    fmt::print(stderr, "spillway: cannot confine {}: {}\n", command[0], prepared.error().message);
    ::_exit(126);
  }
  if (entered) {
    if (char word = 0; TEMP_FAILURE_RETRY(::read(go.get(), &word, 1)) != 1) {
      ::_exit(126);  // Our parent has died, or has dropped the job.
    }
    ::sigprocmask(SIG_SETMASK, &mask, nullptr);
    ::execvp(argv[0], argv.data());
  }
  const Error error = errno_failure("cannot {} {}", entered ? "run" : "confine", command[0]);
  fmt::print(stderr, "spillway: {}\n", error.message);
  ::_exit(error.code == ENOENT ? 127 : 126);
}

Duration cpu_time_in(const rusage& usage) {
  return std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
}

}  // namespace

Result<Job> Job::start(const std::vector<std::string>& command, const Cgroup& cgroup,
                       uint64_t shown_limit) {
  TRY_ASSIGN(const Fd entrance, cgroup.open_entrance());
  const sigset_t passed_on = signals_to_pass_on();
  sigset_t original;
  ::sigprocmask(SIG_BLOCK, &passed_on, &original);
  Fd signals(::signalfd(-1, &passed_on, SFD_CLOEXEC | SFD_NONBLOCK));
  std::array<int, 2> ends{};
  if (!signals || ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return errno_failure("start {}", command[0]);
  }
  Fd go(ends[0]);
  const Fd awaited_go(ends[1]);
  // If our caller ignores SIGCHLD, the kernel would throw the command's status away.
  const auto on_child = std::signal(SIGCHLD, SIG_DFL);
  const pid_t process = ::fork();
  if (process < 0) {
    return errno_failure("start {}", command[0]);
  }
  if (process == 0) {
    std::signal(SIGCHLD, on_child);
    go.reset();
    become(command, entrance, awaited_go, original, [&] {
      return shown_limit == 0 ? Status() : show_limit_to_self(cgroup.version(), shown_limit);
    });
  }
  TRY_ASSIGN(Fd handle, open_pidfd(process));
  return Job(process, std::move(handle), std::move(signals), std::move(go));
}

void Job::count_all_cpu_time() {
  if (auto clock = ProcessTreeClock::start(process_)) {
    clock_ = *std::move(clock);
  } else {
    spdlog::warn("job_cpu_seconds will leave out orphaned processes: {}", clock.error().message);
  }
}

Job::Signal Job::next_signal() const {
  signalfd_siginfo info{};
  if (::read(signals_.get(), &info, sizeof info) < 0 ||
      info.ssi_pid == static_cast<uint32_t>(::getpid())) {
    return {};
  }
  const Signal signal{static_cast<int>(info.ssi_signo), info.ssi_code == SI_KERNEL};
  return !signal.from_the_kernel || is_meant_for_the_command(signal.number) ? signal : Signal{};
}

Job::Outcome Job::wait(const Remains& remains) const {
  ::send(go_.get(), "!", 1, MSG_NOSIGNAL);
  std::array waits = {pollfd{handle_.get(), POLLIN}, pollfd{signals_.get(), POLLIN}};
  while (waits[0].revents == 0) {
    ::poll(waits.data(), waits.size(), -1);
    (void)send_signal(handle_, next_signal().number);
  }
  Outcome outcome;
  rusage usage{};
  ::wait4(process_, &outcome.wait_status, 0, &usage);
  wait_for_orphans(remains);
  // The first misses orphans, and the second setuid programs.
  outcome.cpu_time = std::max(cpu_time_in(usage), clock_ ? clock_->used() : Duration{});
  return outcome;
}

// They are still in the cgroup, whose claim and removal are ours.
void Job::wait_for_orphans(const Remains& remains) const {
  const Instant start = monotonic_now();
  bool explained = false;
  while (!remains.have_ended()) {
    const Duration waited = monotonic_now() - start;
    if (waited > 2s && !std::exchange(explained, true)) {
      spdlog::info("the command has exited; waiting for the {} processes it left",
                   remains.processes().size());
    }
    pollfd signalled{signals_.get(), POLLIN};
    ::poll(&signalled, 1, explained ? 200 : 5);
    const Signal signal = next_signal();
    // An alarm ends with the command, and a terminal reaches only the command's group.
    if (signal.number == 0 || (signal.from_the_kernel && signal.number == SIGALRM)) {
      continue;
    }
    for (const pid_t process : remains.processes()) {
      if (!signal.from_the_kernel || ::getpgid(process) == ::getpgrp()) {
        ::kill(process, signal.number);
      }
    }
  }
}

}  // namespace spillway
