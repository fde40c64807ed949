#include "swap/stuck_endings.h"

#include <sys/syscall.h>

#include <csignal>

#include "container/procfs.h"
#include "os/pidfd.h"
#include "os/threads.h"
#include "swap/folder.h"

namespace spillway::swap {
namespace {

constexpr Duration kEndingsCheckInterval = 500ms;

bool is_stuck_in_ending(pid_t thread) {
  const std::optional<TaskStat> stat = thread_stat(thread);
  if (!stat || stat->state != 'D') {
    return false;
  }
  const std::string stack = read_file(proc_path(thread, "stack")).value_or("");
  const auto is_in = [&](const char* function) {
    return stack.find(function) != std::string::npos;
  };
  // Whether it sends a write, waits for one to end, or waits for the lock of a page that does. One
  // that another device holds up would only cost the others their writes.
  constexpr std::array kWaysToSwap = {"try_to_free_", "shmem_", "swap", "migrat"};
  // A page's lock is also held while it is being read, and no failed write ends that.
  const bool may_be_reading = !is_in("try_to_free_") && !is_in("writeback") &&
                              !is_in("submit_bio") && folder::has(folder::kUnreachable);
  return (is_in("cgroup_rmdir") && is_in("kernfs_drain")) ||
         (std::ranges::any_of(kWaysToSwap, is_in) && !may_be_reading &&
          is_pending_for(thread, SIGKILL));
}

bool has_stuck_ending(pid_t process) {
  return std::ranges::any_of(threads_of(process), is_stuck_in_ending);
}

// Or its thread would try to write every page, and on cgroup v1 sixteen times, before it looked at
// its signals. The kernel refuses this for a process that has not been killed.
void take_memory_from(pid_t process) {
  if (const Result<Fd> pidfd = open_pidfd(process)) {
    ::syscall(SYS_process_mrelease, pidfd->get(), 0);
  }
}

}  // namespace

void start_freeing_stuck_endings(WriteTerms& terms) {
  start_thread("stuck-endings", [&terms] {
    const sched_param ordinary{};
    ::pthread_setschedparam(::pthread_self(), SCHED_OTHER, &ordinary);
    for (; true; std::this_thread::sleep_for(kEndingsCheckInterval)) {
      std::vector<pid_t> stuck;
      if (terms.have_stood_still.exchange(false)) {
        std::ranges::copy_if(all_processes(), std::back_inserter(stuck), has_stuck_ending);
      }
      terms.an_ending_is_stuck = !stuck.empty();
      std::ranges::for_each(stuck, take_memory_from);
    }
  }).detach();
}

}  // namespace spillway::swap
