#include "container/tracing/thread_states.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>

#include "container/procfs.h"

namespace spillway {
namespace {

bool may_change_layout(long call) {
  constexpr std::array kCalls = {SYS_mmap,           SYS_munmap,  SYS_mremap, SYS_mprotect,
                                 SYS_pkey_mprotect,  SYS_madvise, SYS_brk,    SYS_shmat,
                                 SYS_clone,          SYS_clone3,  SYS_fork,   SYS_vfork,
                                 SYS_process_madvise};
  return std::ranges::find(kCalls, call) != kCalls.end();
}

// Through any ABI. A thread that clone() makes is not stopped, so it could call exec.
bool may_lead_to_exec(long call) {
  constexpr std::array kNative = {SYS_execve, SYS_execveat, SYS_clone, SYS_clone3};
  constexpr std::array kOnX32OrI386 = {520, 545, 11, 358, 120};
  const int number = static_cast<int>(call) & ~__X32_SYSCALL_BIT;
  return std::ranges::count(kNative, number) + std::ranges::count(kOnX32OrI386, number) > 0;
}

bool sleeps_outside(bool (*is_awaited)(long call), pid_t id) {
  const auto call = sleeping_call(id);
  return call && !is_awaited(call->number);
}

}  // namespace

bool sleeps_outside_layout_change(pid_t id) {
  return sleeps_outside(may_change_layout, id);
}

bool sleeps_outside_exec(pid_t id) {
  return sleeps_outside(may_lead_to_exec, id) || is_wait_for_vfork_child(wait_channel(id));
}

WorkerState state_of_worker(pid_t id) {
  // A ring's polling thread makes no request that waits.
  if (read_file(proc_path(id, "comm")).value_or("").starts_with("iou-sqp")) {
    return WorkerState::kInNoRequest;
  }
  const bool sleeps = thread_stat(id).value_or(TaskStat{}).state == 'S';
  const std::string channel = wait_channel(id);
  if (channel.starts_with("io_wq_worker") || channel.starts_with("io_sq_thread")) {
    return WorkerState::kInNoRequest;
  }
  return sleeps ? WorkerState::kAsleepInRequest : WorkerState::kBusy;
}

bool is_io_worker(pid_t id) {
  return !thread_record_of(id) && thread_stat(id).value_or(TaskStat{}).is_io_worker();
}

bool are_alike(pid_t first, pid_t second) {
  const auto traits = [](pid_t id) {
    std::array<uint64_t, sizeof(cpu_set_t) / sizeof(uint64_t)> processors{};
    ::syscall(SYS_sched_getaffinity, id, sizeof processors, processors.data());
    return std::tuple(status_number(id, "Seccomp_filters"), capabilities_of(id, "CapEff"),
                      ::sched_getscheduler(id), ::getpriority(PRIO_PROCESS, id), processors);
  };
  return traits(first) == traits(second);
}

}  // namespace spillway
