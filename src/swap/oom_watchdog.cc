#include "swap/oom_watchdog.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/size.h"
#include "base/text.h"
#include "os/file.h"
#include "os/threads.h"

namespace spillway::swap {
namespace {

constexpr Duration kWatchdogTick = 200ms;
// Longer than a volume takes to turn from a silent donor to another. It is counted in ticks, so
// that time for which this process or the whole machine was paused does not count.
constexpr int kTicksBeforeKill = 5s / kWatchdogTick;
constexpr Duration kVictimsRenewal = 10s;
// With more than this part of the memory available, a wait has some other cause.
constexpr uint64_t kShortageDivisor = 8;

struct HostMemory {
  uint64_t total;
  uint64_t available;
};

// The buffer is also what makes enough of the thread's stack resident for a kill.
[[gnu::noinline]] HostMemory read_host_memory(const Fd& meminfo) {
  std::array<char, 4 * kPageSize> text{};
  std::ignore = ::pread(meminfo.get(), text.data(), text.size() - 1, 0);
  return {number_after(text.data(), "MemTotal:").value_or(0) * kKiB,
          number_after(text.data(), "MemAvailable:").value_or(0) * kKiB};
}

}  // namespace

Status OomWatchdog::start() {
  TRY_ASSIGN(meminfo_, open_file("/proc/meminfo", O_RDONLY));
  trial_file_.reset(::memfd_create("trial", MFD_CLOEXEC));
  if (!trial_file_) {
    return errno_failure("make the watchdog's file");
  }
  start_thread("oom-allocator", [this] { keep_allocating(); }).detach();
  start_thread(kThreadName, [this] { watch(); }).detach();
  return {};
}

// The page is a file's. A fault that waited would hold a lock which the areas' threads need.
void OomWatchdog::keep_allocating() {
  run_promptly(0);  // No longer real-time, and so with no share in the kernel's reserve.
  Instant chosen_at{};
  uint64_t most_available = 0;  // Since then.
  while (true) {
    const uint64_t available = available_bytes_;
    most_available = std::max(most_available, available);
    // However fast a new process eats the memory, it is among the victims before all has gone.
    if (available < most_available / 4 * 3 || monotonic_now() - chosen_at > kVictimsRenewal ||
        has_killed_.exchange(false)) {
      victims_.choose([this] { has_allocated_ = true; });
      chosen_at = monotonic_now();
      most_available = available;
    }
    std::ignore = ::fallocate(trial_file_.get(), 0, 0, kPageSize);
    std::ignore = ::ftruncate(trial_file_.get(), 0);
    has_allocated_ = true;
    std::this_thread::sleep_for(kWatchdogTick);
  }
}

void OomWatchdog::watch() {
  // Above the areas' threads, which may be spinning in the kernel for want of memory.
  constexpr sched_param kPriority{.sched_priority = 2};
  ::sched_setscheduler(0, SCHED_FIFO, &kPriority);
  for (int ticks_without_memory = 0; true; std::this_thread::sleep_for(kWatchdogTick)) {
    const HostMemory memory = read_host_memory(meminfo_);
    available_bytes_ = memory.available;
    if (has_allocated_.exchange(false) || memory.available >= memory.total / kShortageDivisor) {
      ticks_without_memory = 0;
    } else if (is_armed_ && ++ticks_without_memory == kTicksBeforeKill) {
      victims_.kill_one();
      has_killed_ = true;
      ticks_without_memory = 0;
    }
  }
}

}  // namespace spillway::swap
