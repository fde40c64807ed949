#include "adviser/fallocate_watch.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::adviser {
namespace {

// A call that has taken less than this part of the limit is in no danger yet.
constexpr uint64_t kHarmlessShareDivisor = 8;
// What a call may allocate before a late adviser has looked again.
constexpr uint64_t kRoomAhead = 256 * kMiB;
constexpr int kMostVisits = 3;
constexpr size_t kMostFilesRemembered = 4096;
constexpr uint64_t kStatBlock = 512;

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

std::vector<pid_t> find_callers_of_fallocate(const Cgroup& cgroup) {
  std::vector<pid_t> callers;
  for (const pid_t process : cgroup.processes()) {
    for (const pid_t thread : threads_of(process)) {
      if (is_in_fallocate(thread).value_or(false)) {
        callers.push_back(thread);
      }
    }
  }
  return callers;
}

Duration since_epoch(const statx_timestamp& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

// The search after a call seems to have ended also gives its thread a second reading.
uint64_t FallocateWatch::room_needed(const Cgroup& cgroup, const Usage& usage, uint64_t limit) {
  const bool has_grown = usage.needed > needed_before_ + kKernelCountBatch;
  if (has_grown || usage.needed < needed_before_) {
    needed_before_ = usage.needed;
  }
  const uint64_t harmless = limit / kHarmlessShareDivisor;
  const bool one_has_ended = 0 != std::erase_if(callers_, [](const auto& caller) {
                               return !is_in_fallocate(caller.first).value_or(true);
                             });
  // Other files that are mapped can keep that figure low, but not from rising.
  least_unmapped_ = std::min(least_unmapped_, usage.unmapped_shared);
  const int64_t unmapped = usage.unmapped_shared - std::min<int64_t>(least_unmapped_, 0);
  if (one_has_ended ||
      (has_grown && std::cmp_greater_equal(unmapped, harmless) && size_of_calls() < harmless)) {
    least_unmapped_ = usage.unmapped_shared;
    for (const pid_t caller : find_callers_of_fallocate(cgroup)) {
      callers_.try_emplace(caller, last_grown_);
    }
  }
  for (auto& [caller, growing] : callers_) {
    read_files(caller, growing);
  }
  const uint64_t size = size_of_calls();
  return size < harmless ? 0 : size + std::max(limit / 2, kRoomAhead);
}

uint64_t FallocateWatch::size_of_calls() {
  uint64_t size = 0;
  for (const auto& [caller, growing] : callers_) {
    size += files_[growing].bytes_of_call;
  }
  return size;
}

// The kernel does not tell a running call's arguments. But its file grows most, and keeps its time.
void FallocateWatch::read_files(pid_t caller, FileId& growing) {
  if (files_.size() > kMostFilesRemembered) {
    files_.clear();
  }
  uint64_t most_growth = kKernelCountBatch;
  for (const Path& descriptor : list_folder(proc_path(caller, "fd")).value_or({})) {
    const Duration now = std::chrono::system_clock::now().time_since_epoch();
    // This waits for no file server, as asking for the type of the file system would.
    struct statx status {};
    if (::statx(AT_FDCWD, descriptor.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) < 0 ||
        !S_ISREG(status.stx_mode) || status.stx_dev_major != 0) {
      continue;
    }
    const uint64_t bytes = status.stx_blocks * kStatBlock;
    const FileId id{status.stx_dev_minor, status.stx_ino};
    SharedFile& file =
        files_.try_emplace(id, SharedFile{.read_at = since_epoch(status.stx_btime)}).first->second;
    const Duration unwatched = std::max<Duration>(now - std::exchange(file.read_at, now), 1ns);
    const Duration changed_at = since_epoch(status.stx_ctime);
    const uint64_t growth = minus_or_zero(bytes, std::exchange(file.bytes, bytes));
    if (std::exchange(file.changed_at, changed_at) == changed_at) {
      file.bytes_of_call += growth;
    } else {  // Earlier calls have had their share of that time.
      const double share =
          std::clamp(to_seconds(now - changed_at) / to_seconds(unwatched), 0.0, 1.0);
      file.bytes_of_call = static_cast<uint64_t>(share * static_cast<double>(growth));
    }
    if (growth > most_growth) {
      most_growth = growth;
      last_grown_ = growing = id;
    }
  }
}

}  // namespace spillway::adviser
