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

// Advice can also wait for a write that it has not begun itself.
bool is_advising(pid_t thread) {
  return sleeping_call(thread).value_or(SleepingCall()).number == SYS_process_madvise &&
         !folder::has(folder::kUnreachable);
}

// The kernel removes a cgroup only once every write to its files has ended, and some reclaim.
// Meanwhile it lets nobody open those files.
bool holds_up_a_cgroups_removal(pid_t thread) {
  const SleepingCall call = sleeping_call(thread).value_or(SleepingCall());
  if (call.number != SYS_write && call.number != SYS_pwrite64 && call.number != SYS_writev) {
    return false;
  }
  const Path file = proc_path(thread, "fd") / std::to_string(call.arguments[0]);
  std::error_code gone;
  if (!std::filesystem::read_symlink(file, gone).filename().native().starts_with("memory.")) {
    return false;
  }
  const Result<Fd> opened = open_file(file, O_RDONLY | O_NONBLOCK);
  return !opened && opened.error().code == ENODEV;
}

// A killed thread that waits for something else, such as a read, would only cost the others their
// writes. So it must be reclaiming, as the agent's do in others' cgroups, or have some under way.
bool is_stuck_in_ending(pid_t thread) {
  const TaskStat stat = thread_stat(thread).value_or(TaskStat());
  return stat.state == 'D' &&
         (is_pending_for(thread, SIGKILL)
              ? stat.is_reclaiming || has_writes_under_way(thread) || is_advising(thread)
              : holds_up_a_cgroups_removal(thread));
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
