#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/clock.h"
#include "base/cpus.h"

namespace spillway::pager {

// Keeps the processor time of the whole pager to a rate, by making faults wait while it is ahead of
// that. Nearly all of a pager's work follows from faults, so nothing else need wait, and the
// threads that hold the limit, evict, renew leases or repair never do. Thread-safe.
class CpuCap {
 public:
  // No fault waits longer, so the cap can never stop a program.
  static constexpr Duration kLongestWait = 100ms;

  explicit CpuCap(Cpus cpus);

  // Costs nothing without a cap.
  bool exceeded() { return cpus_.is_limited() && time_to_repay() > 0s; }
  // Whether it is, or was a moment ago. Processor time is then worth more than a fault's latency.
  bool binding() {
    return exceeded() || (cpus_.is_limited() && monotonic_now() < binding_until_.load());
  }
  // Sleeps while the cap is exceeded, unless `is_urgent` says so. The caller must hold no lock.
  void wait(const std::function<bool()>& is_urgent);

  // Of all faults together.
  Duration waited() const { return Duration(waited_.load()); }

 private:
  Duration time_to_repay();

  const Cpus cpus_;
  std::atomic<Duration::rep> waited_ = 0;
  std::atomic<Instant> binding_until_{};
  std::atomic<bool> announced_ = false;

  std::mutex mutex_;
  Instant looked_at_;
  Duration used_;    // By the process, at that time.
  Duration debt_{};  // How long it would have to be idle to be within the cap. Negative in credit.
};

}  // namespace spillway::pager
