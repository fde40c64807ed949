#include "pager/process/tracing/ring_workers.h"

#include "container/procfs.h"

namespace spillway {

// The first question is the cheapest, and settles it for most threads.
bool is_ring_worker(pid_t thread) {
  return !thread_record_of(thread) && thread_stat(thread).value_or(TaskStat{}).is_io_worker() &&
         !read_file(proc_path(thread, "comm")).value_or("").starts_with("iou-sqp");
}

bool worker_sleeps_outside_layout_change(pid_t worker) {
  const std::string channel = wait_channel(worker);
  return thread_stat(worker).value_or(TaskStat{}).state != 'R' &&
         !channel.starts_with("userfaultfd_event") && channel.find("madvise") == channel.npos;
}

}  // namespace spillway
