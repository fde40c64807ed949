#include "pager/accounting/cpu_cap.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <thread>

#include "os/threads.h"

namespace spillway::pager {
namespace {

// An idle pager saves up this much of its rate, which is the usual period of a cgroup's quota.
constexpr Duration kMostCredit = 100ms;
// Work that could not wait, such as a repair, holds up faults for at most this long after it.
constexpr Duration kMostDebt = 2s;
// Reading the process's clock takes a lock in the kernel, and visits every thread.
constexpr Duration kLookInterval = 500us;
constexpr Duration kBindingFor = 1s;
// With shorter pauses, waking up would use much of a low cap. An urgent fault can wait this long.
constexpr Duration kPause = 10ms;

}  // namespace

CpuCap::CpuCap(Cpus cpus) : cpus_(cpus), looked_at_(monotonic_now()), used_(process_cpu_time()) {}

Duration CpuCap::time_to_repay() {
  const std::lock_guard lock(mutex_);
  if (monotonic_now() - looked_at_ >= kLookInterval) {
    const Instant now = monotonic_now();
    const Duration elapsed = now - std::exchange(looked_at_, now);
    const Duration used = process_cpu_time();
    const auto cost =
        std::chrono::duration_cast<Duration>((used - std::exchange(used_, used)) / cpus_.count());
    debt_ = std::clamp(debt_ + cost - elapsed, -kMostCredit, kMostDebt);
  }
  return debt_;
}

void CpuCap::wait(const std::function<bool()>& is_urgent) {
  if (!exceeded()) {
    return;
  }
  if (!announced_.exchange(true)) {
    spdlog::info("the pager has reached its cap of {} CPUs, so faults wait", cpus_.to_string());
  }
  const Instant start = monotonic_now();
  while (monotonic_now() - start + kPause <= kLongestWait && exceeded() && !is_urgent()) {
    std::this_thread::sleep_for(kPause);
  }
  binding_until_ = monotonic_now() + kBindingFor;
  waited_ += (monotonic_now() - start).count();
}

}  // namespace spillway::pager
