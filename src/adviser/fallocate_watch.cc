#include "adviser/fallocate_watch.h"

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::adviser {
namespace {

// A call that has taken less than this part of the limit is in no danger yet.
constexpr uint64_t kHarmlessShareDivisor = 8;
constexpr int kMostVisits = 3;

// The kernel shows no stack of a thread that is on a processor, so we take its place there for a
// moment. That would not work with a real-time thread. Empty if the stack cannot be had.
std::string kernel_stack_of(pid_t thread, int cpu) {
  const auto read_stack = [&] { return read_file(proc_path(thread, "stack")).value_or(""); };
  std::string stack = read_stack();
  const int policy = ::sched_getscheduler(thread) & ~SCHED_RESET_ON_FORK;
  const bool gives_way = policy == SCHED_OTHER || policy == SCHED_BATCH || policy == SCHED_IDLE;
  cpu_set_t usual;
  if (stack.empty() && gives_way && ::sched_getaffinity(0, sizeof usual, &usual) == 0 &&
      pin_to_cpu(0, cpu)) {
    stack = read_stack();
    ::sched_setaffinity(0, sizeof usual, &usual);
  }
  return stack;
}

// Nothing if that cannot be told. A stack is cut short if its thread gets a processor meanwhile.
std::optional<bool> is_in_fallocate(pid_t thread) {
  for (int visit = 0; visit < kMostVisits; ++visit) {
    const std::optional<TaskStat> stat = thread_stat(thread);
    if (!stat || (stat->state != 'R' && stat->state != 'D')) {
      return false;
    }
    const std::string stack = kernel_stack_of(thread, stat->cpu);
    if (!stack.empty()) {
      return stack.find("shmem_fallocate") != std::string::npos;
    }
  }
  return std::nullopt;
}

pid_t find_caller_of_fallocate(const Cgroup& cgroup) {
  for (const pid_t process : cgroup.processes()) {
    for (const pid_t thread : threads_of(process)) {
      if (is_in_fallocate(thread).value_or(false)) {
        return thread;
      }
    }
  }
  return 0;
}

}  // namespace

// The search after a call seems to have ended also gives its thread a second reading.
bool FallocateWatch::is_running(const Cgroup& cgroup, const Usage& usage, uint64_t limit) {
  const bool has_grown = usage.needed > needed_before_ + kKernelCountBatch;
  if (has_grown || usage.needed < needed_before_) {
    needed_before_ = usage.needed;
  }
  if (caller_ != 0 ? !is_in_fallocate(caller_).value_or(true)
                   : has_grown && usage.unmapped_shared >= limit / kHarmlessShareDivisor) {
    caller_ = find_caller_of_fallocate(cgroup);
  }
  return caller_ != 0;
}

}  // namespace spillway::adviser
