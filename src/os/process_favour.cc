#include "os/process_favour.h"

#include <sched.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdlib>

#include "os/file.h"

namespace spillway {
namespace {

constexpr int kMostFavouredNice = -20;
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
    const int nice = ::getpriority(PRIO_PROCESS, thread);
    if (is_own_thread(thread) && ::sched_getscheduler(thread) == SCHED_OTHER &&
        ::setpriority(PRIO_PROCESS, thread, kMostFavouredNice) == 0) {
      ::sched_setscheduler(thread, SCHED_OTHER | SCHED_RESET_ON_FORK, &kOrdinaryPriority);
      nice_before_.emplace_back(thread, nice);
    }
  }
}

ProcessFavour::~ProcessFavour() {
  for (const auto& [thread, nice] : nice_before_) {
    if (is_own_thread(thread)) {
      ::setpriority(PRIO_PROCESS, thread, nice);
      ::sched_setscheduler(thread, SCHED_OTHER, &kOrdinaryPriority);
    }
  }
}

}  // namespace spillway
