#include "base/check.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>

namespace spillway {

void check_failed(const char* condition, const char* file, int line) {
  // The process must end even if stderr blocks, since its watchdog and its donors wait for that.
  sigevent kill{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer{};
  const itimerspec patience{.it_value = {.tv_sec = 5}};
  const bool has_timer = ::timer_create(CLOCK_MONOTONIC, &kill, &timer) == 0;
  if (has_timer) {
    ::timer_settime(timer, 0, &patience, nullptr);
  }
  spdlog::default_logger()->flush();
  std::fprintf(stderr, "spillway: broken invariant at %s:%d: %s\n", file, line, condition);
  if (has_timer) {
    ::timer_delete(timer);  // It would cut a core dump short.
  }
  std::abort();
}

}  // namespace spillway
