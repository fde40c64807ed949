#include "pager/spaces/fault_queue.h"

#include <algorithm>

#include "base/size.h"

namespace spillway::pager {

void FaultQueue::put(const Fault& fault) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(suppressed_, fault) == 0 && std::ranges::count(faults_, fault) == 0) {
    faults_.push_back(fault);
    size_ = faults_.size();
  }
}

std::optional<FaultQueue::Fault> FaultQueue::take(pid_t thread) {
  if (empty()) {
    return std::nullopt;
  }
  const std::lock_guard lock(mutex_);
  const auto found =
      thread == kAnyThread ? faults_.begin() : std::ranges::find(faults_, thread, &Fault::thread);
  if (found == faults_.end()) {
    return std::nullopt;
  }
  const Fault fault = *found;
  faults_.erase(found);
  size_ = faults_.size();
  return fault;
}

size_t FaultQueue::announce() {
  if (empty()) {
    return 0;
  }
  const std::lock_guard lock(mutex_);
  const size_t more = minus_or_zero(faults_.size(), wakeups_pending_);
  wakeups_pending_ += more;
  return more;
}

void FaultQueue::expect_server() {
  const std::lock_guard lock(mutex_);
  ++wakeups_pending_;
}

std::optional<FaultQueue::Fault> FaultQueue::take_after_wakeup() {
  {
    const std::lock_guard lock(mutex_);
    --wakeups_pending_;
  }
  return take(kAnyThread);
}

void FaultQueue::suppress(const Fault& fault) {
  const std::lock_guard lock(mutex_);
  suppressed_.push_back(fault);
  std::erase(faults_, fault);
  size_ = faults_.size();
}

void FaultQueue::withdraw(const Fault& fault) {
  const std::lock_guard lock(mutex_);
  std::erase(suppressed_, fault);
}

}  // namespace spillway::pager
