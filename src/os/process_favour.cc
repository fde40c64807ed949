#include "os/process_favour.h"

#include <sched.h>

#include <csignal>
#include <cstdlib>

#include "os/file.h"

namespace spillway {
namespace {

constexpr sched_param kLowestRealTimePriority{.sched_priority = 1};
constexpr sched_param kOrdinaryPriority{};

// An id may be of a thread that has ended, or be read from another PID namespace's /proc.
bool is_own_thread(pid_t thread) {
  return ::tgkill(::getpid(), thread, 0) == 0;
}

}  // namespace

ProcessFavour::ProcessFavour() {
  std::error_code problem;
  for (std::filesystem::directory_iterator task("/proc/self/task", problem);
       !problem && task != std::filesystem::directory_iterator(); task.increment(problem)) {
    const auto thread =
        static_cast<pid_t>(std::strtol(task->path().filename().c_str(), nullptr, 10));
    if (is_own_thread(thread) && ::sched_getscheduler(thread) == SCHED_OTHER &&
        ::sched_setscheduler(thread, SCHED_RR | SCHED_RESET_ON_FORK, &kLowestRealTimePriority) ==
            0) {
      threads_.push_back(thread);
    }
  }
}

ProcessFavour::~ProcessFavour() {
  for (const pid_t thread : threads_) {
    if (is_own_thread(thread)) {
      ::sched_setscheduler(thread, SCHED_OTHER, &kOrdinaryPriority);
    }
  }
}

}  // namespace spillway
