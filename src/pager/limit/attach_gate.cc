#include "pager/limit/attach_gate.h"

namespace spillway::pager {
namespace {

// For the call to be made, or to be referred again if a stop has withdrawn it.
constexpr Duration kTimeForTheCall = 50ms;

}  // namespace

bool AttachGate::try_to_enter(pid_t process) {
  const std::lock_guard lock(mutex_);
  if (const auto closed = closed_until_.find(process);
      closed != closed_until_.end() && monotonic_now() < closed->second) {
    return false;
  }
  inside_.insert(process);
  return true;
}

void AttachGate::leave(pid_t process) {
  const std::lock_guard lock(mutex_);
  inside_.erase(inside_.find(process));
  left_.notify_all();
}

void AttachGate::close(pid_t process) {
  std::unique_lock lock(mutex_);
  std::erase_if(closed_until_,
                [now = monotonic_now()](const auto& entry) { return entry.second < now; });
  closed_until_[process] = Instant::max();
  left_.wait(lock, [&] { return !inside_.contains(process); });
}

void AttachGate::reopen(pid_t process) {
  const std::lock_guard lock(mutex_);
  closed_until_[process] = monotonic_now() + kTimeForTheCall;
}

}  // namespace spillway::pager
