#include "adviser/page_in_watch.h"

#include <algorithm>

#include "container/procfs.h"

namespace spillway::adviser {
namespace {

constexpr Duration kPageInPatience = 1s;

bool waits_for_a_page_in(pid_t thread) {
  if (thread_stat(thread).value_or(TaskStat()).state != 'D') {
    return false;
  }
  const std::string stack = read_file(proc_path(thread, "stack")).value_or("");
  return stack.find("do_swap_page") != std::string::npos ||
         stack.find("shmem_swapin") != std::string::npos;
}

}  // namespace

bool PageInWatch::is_stalled(const Cgroup& cgroup, const Usage& usage, Instant now) {
  if (std::exchange(major_faults_, usage.major_faults) != usage.major_faults) {
    checked_at_ = now;
    is_stalled_ = false;
  } else if (now - checked_at_ >= kPageInPatience) {
    checked_at_ = now;
    is_stalled_ = usage.swapped != 0 && std::ranges::any_of(cgroup.processes(), [](pid_t process) {
                    return std::ranges::any_of(threads_of(process), waits_for_a_page_in);
                  });
  }
  return is_stalled_;
}

}  // namespace spillway::adviser
