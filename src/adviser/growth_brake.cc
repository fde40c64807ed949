#include "adviser/growth_brake.h"

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::adviser {
namespace {

// Between looks for signals, and between attempts to freeze.
constexpr Duration kBrakeCheckInterval = 100ms;

bool is_told_to_end(pid_t process) {
  const pid_t thread = live_thread_of(process).value_or(process);
  if (const char state = thread_stat(thread).value_or(TaskStat()).state;
      state == 'T' || state == 't') {
    return is_pending_for(thread, SIGKILL);  // It would take no other.
  }
  return has_pending_signal(thread) &&
         std::ranges::any_of(std::array{SIGKILL, SIGTERM, SIGINT, SIGHUP},
                             std::bind_front(is_pending_for, thread));
}

}  // namespace

void GrowthBrake::steer(bool wants_frozen, Instant now) {
  if (change_.valid()) {
    if (change_.wait_for(0s) != std::future_status::ready) {
      return;
    }
    state_ = change_.get();
  }
  if (has_owner_written()) {
    owners_writes_.reset();
    state_ = kThawed;
    return;
  }
  const bool is_check_due = now >= next_check_;
  if (wants_frozen ? state_ != kThawed && !is_check_due : state_ == kThawed) {
    return;
  }
  next_check_ = now + kBrakeCheckInterval;
  if (wants_frozen && state_ == kFrozen &&
      std::ranges::none_of(cgroup_.processes(), is_told_to_end)) {
    return;
  }
  was_told_to_end_ = wants_frozen && state_ == kFrozen;
  const bool thaws = !wants_frozen || state_ == kFrozen;
  state_ = state_ == kThawed ? kFreezing : kUnknown;
  change_ = start_task("growth-brake", [this, thaws] { return thaws ? thaw() : freeze(); });
}

GrowthBrake::State GrowthBrake::freeze() {
  if (shares_freezer()) {
    owners_writes_.emplace(cgroup_.folder() / "cgroup.freeze");
  }
  return freezer_.freeze() ? kFrozen : kUnknown;
}

GrowthBrake::State GrowthBrake::thaw() {
  if (!has_owner_written()) {
    freezer_.thaw();
  }
  owners_writes_.reset();
  return kThawed;
}

void GrowthBrake::release() {
  change_ = {};
  if (std::exchange(state_, kThawed) != kThawed) {
    thaw();
  }
}

}  // namespace spillway::adviser
