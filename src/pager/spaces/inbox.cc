#include "pager/spaces/inbox.h"

#include <algorithm>

#include "base/size.h"

namespace spillway::pager {

void Inbox::put(const Fault& fault) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(forestalled_, fault) == 0 && std::ranges::count(faults_, fault) == 0) {
    faults_.push_back(fault);
    size_ = faults_.size();
  }
}

std::optional<Inbox::Fault> Inbox::take(pid_t thread) {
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

size_t Inbox::announce() {
  if (empty()) {
    return 0;
  }
  const std::lock_guard lock(mutex_);
  const size_t more = minus_or_zero(faults_.size(), summoned_);
  summoned_ += more;
  return more;
}

std::optional<Inbox::Fault> Inbox::answer_summons() {
  {
    const std::lock_guard lock(mutex_);
    --summoned_;
  }
  return take(kAnyThread);
}

void Inbox::forestall(const Fault& fault) {
  const std::lock_guard lock(mutex_);
  forestalled_.push_back(fault);
  std::erase(faults_, fault);
  size_ = faults_.size();
}

void Inbox::withdraw(const Fault& fault) {
  const std::lock_guard lock(mutex_);
  std::erase(forestalled_, fault);
}

}  // namespace spillway::pager
