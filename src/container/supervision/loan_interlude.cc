#include "container/supervision/loan_interlude.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "container/procfs.h"
#include "os/fd.h"

namespace spillway {
namespace {

constexpr Duration kStayResumedFor = 3s;

bool has_the_terminal() {
  const Fd terminal(::open("/dev/tty", O_RDONLY | O_NOCTTY | O_NONBLOCK | O_CLOEXEC));
  return terminal && ::tcgetpgrp(terminal.get()) == ::getpgrp();
}

bool is_stopped_in_our_group(pid_t process) {
  return ::getpgid(process) == ::getpgrp() &&
         thread_stat(process).value_or(TaskStat{}).state == 'T';
}

}  // namespace

void LoanInterlude::begin() {
  until_ = monotonic_now() + kStayResumedFor;
  began_in_foreground_ = has_the_terminal();
}

void LoanInterlude::review() {
  if (!until_) {
    return;
  }
  if (!began_in_foreground_ && has_the_terminal()) {
    until_.reset();
    ::killpg(::getpgrp(), SIGCONT);
  } else if (monotonic_now() > *until_) {
    if (std::ranges::none_of(job_.processes(), is_stopped_in_our_group) ||
        stop_guard_([] { ::raise(SIGSTOP); })) {
      until_.reset();
    }
  }
}

}  // namespace spillway
