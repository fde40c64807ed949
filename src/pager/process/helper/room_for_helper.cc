#include "pager/process/helper/room_for_helper.h"

#include <linux/capability.h>
#include <unistd.h>

#include <algorithm>

#include "container/procfs.h"
#include "pager/process/helper/helper.h"
#include "pager/process/helper/obstacles.h"

namespace spillway {
namespace {

bool has_used_up_its_tasks(pid_t thread) {
  const uint64_t user = status_number(thread, "Uid");
  uint64_t tasks = 0;
  for (const pid_t process : all_processes()) {
    tasks += status_number(process, "Uid") == user ? status_number(process, "Threads") : 0;
  }
  return user != 0 && tasks >= limit_of(thread, RLIMIT_NPROC).rlim_cur;
}

bool is_being_debugged(pid_t thread) {
  const auto tracer = static_cast<pid_t>(status_number(thread, "TracerPid"));
  return tracer != 0 && static_cast<pid_t>(status_number(tracer, "Tgid")) != ::getpid();
}

}  // namespace

RoomForHelper::RoomForHelper(pid_t process, const Tracer::PtraceStop& stop)
    : addresses_(process, RLIMIT_AS, stop), descriptors_(process, RLIMIT_NOFILE, stop) {
  status_ = lift_address_limit(process);
  if (status_) {
    status_ = lift_descriptor_limit(stop);
  }
}

Status RoomForHelper::lift_address_limit(pid_t process) {
  const rlimit limit = addresses_.original();
  if (limit.rlim_cur == RLIM_INFINITY) {
    return {};
  }
  constexpr uint64_t kOtherMappings = 16 * kPageSize;
  const auto stat = thread_stat(live_thread_of(process).value_or(process));
  const uint64_t needed =
      stat.value_or(TaskStat{}).virtual_bytes + Helper::kOwnRangeBytes + kOtherMappings;
  if (needed <= limit.rlim_cur) {
    return {};
  }
  const auto lift_to = [&](uint64_t bytes) {
    return static_cast<bool>(addresses_.change({bytes, std::max<uint64_t>(bytes, limit.rlim_max)}));
  };
  // A forked child has inherited the other mappings.
  const uint64_t least = needed - kOtherMappings;
  if (lift_to(needed) ||
      (least <= limit.rlim_max && limit.rlim_max < needed && lift_to(limit.rlim_max)) ||
      least <= limit.rlim_cur) {
    return {};
  }
  return failure(
      "it has used up its address space, and paging needs {} of that; raise its RLIMIT_AS "
      "(ulimit -v), or give the pager CAP_SYS_RESOURCE",
      format_size(Helper::kOwnRangeBytes));
}

// Sandboxes rely on this limit, and a program can take its helper over while that is set up. So it
// is raised no further than the program could raise it.
Status RoomForHelper::lift_descriptor_limit(const Tracer::PtraceStop& stop) {
  constexpr Duration kStopsWithin = 1s;
  const rlimit limit = descriptors_.original();
  if (limit.rlim_cur >= Helper::kMostDescriptors) {
    return {};
  }
  // Or a fork that is under way could inherit the raised limit.
  TRY(stop.with_each_thread(kStopsWithin, [](pid_t) { return Status(); }));
  if (limit.rlim_max >= Helper::kMostDescriptors && descriptors_.is_its_own_to_change() &&
      descriptors_.change({Helper::kMostDescriptors, limit.rlim_max})) {
    return {};
  }
  return failure(
      "it may not open files, and paging needs {} descriptors; raise its RLIMIT_NOFILE (ulimit -n)",
      Helper::kMostDescriptors);
}

bool helper_could_fail_mlockall(pid_t thread) {
  std::error_code gone;
  if (has_capability(thread, CAP_IPC_LOCK) &&
      equivalent(proc_path(thread, "ns/user"), "/proc/self/ns/user", gone)) {
    return false;
  }
  constexpr uint64_t kMostAdded = Helper::kOwnRangeBytes + 16 * kPageSize;
  const uint64_t size = thread_stat(thread).value_or(TaskStat{}).virtual_bytes;
  const uint64_t limit = limit_of(thread, RLIMIT_MEMLOCK).rlim_cur;
  return limit < size + kMostAdded && size <= limit + kMostAdded;
}

bool is_too_large_to_lock(pid_t thread) {
  return thread_stat(thread).value_or(TaskStat{}).virtual_bytes >
         limit_of(thread, RLIMIT_MEMLOCK).rlim_cur;
}

bool might_get_no_new_helper(pid_t thread) {
  return is_being_debugged(thread) || obstacles::has_changed_pid_namespace(thread) ||
         limit_of(thread, RLIMIT_NOFILE).rlim_cur < Helper::kMostDescriptors ||
         has_used_up_its_tasks(thread);
}

}  // namespace spillway
