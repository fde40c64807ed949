#include "swap/stuck_endings.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <csignal>

#include "container/cgroups/cgroup.h"
#include "container/procfs.h"
#include "os/pidfd.h"
#include "os/threads.h"
#include "swap/folder.h"

namespace spillway::swap {
namespace {

constexpr Duration kEndingsCheckInterval = 500ms;
constexpr Duration kTimeForADisk = 100ms;  // One that only waits for that has gone on by then.

bool has_writes_under_way(pid_t thread) {
  const Result<Cgroup> cgroup = Cgroup::open(Cgroup::path_of(thread).value_or(Path()));
  return cgroup && cgroup->breakdown().writeback != 0;
}

// As the agent's threads do. They then reclaim in a container's cgroup, not in their own.
bool is_paging_for_another(pid_t thread) {
  return sleeping_call(thread).value_or(SleepingCall()).number == SYS_process_madvise &&
         !folder::has(folder::kUnreachable);
}

// The kernel removes a cgroup only once every write to its files has ended, and some reclaim.
bool is_removing_a_cgroup(pid_t thread) {
  const SleepingCall call = sleeping_call(thread).value_or(SleepingCall());
  return call.number == SYS_rmdir ||
         (call.number == SYS_unlinkat && (call.arguments[2] & AT_REMOVEDIR) != 0);
}

// A killed thread that waits for something else, such as a read, would only cost the others their
// writes. So its cgroup must have some under way.
bool is_stuck_in_ending(pid_t thread) {
  return thread_stat(thread).value_or(TaskStat()).state == 'D' &&
         (is_pending_for(thread, SIGKILL)
              ? has_writes_under_way(thread) || is_paging_for_another(thread)
              : is_removing_a_cgroup(thread));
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
      if (!stuck.empty()) {
        std::this_thread::sleep_for(kTimeForADisk);
        std::erase_if(stuck, std::not_fn(has_stuck_ending));
      }
      terms.an_ending_is_stuck = !stuck.empty();
      std::ranges::for_each(stuck, take_memory_from);
    }
  }).detach();
}

}  // namespace spillway::swap
